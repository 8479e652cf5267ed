package dev.baton.controller.restore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.controller.zookeeper.Ancestry;
import dev.baton.controller.zookeeper.LineageHistory;
import dev.baton.log.route.Route;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which image a restore selects if some of them descend from an earlier restore. */
class RepeatedRestoreTest {
  private static final RestoreRequest KEEPING = new RestoreRequest(false, false, List.of());
  private static final RestoreRequest DISCARDING = new RestoreRequest(true, false, List.of());
  private static final ClusterSettings SETTINGS = new ClusterSettings("test", 1, 1, "blue");

  private final MetadataImage stale = changeKeys(changeRoute(createImage(null)));

  @Test
  void prefersACurrentCopyToRestoresOfAStaleOne() {
    MetadataImage current = changeRoute(stale);
    MetadataImage refused = restoreImage(restoreImage(stale, 100, false), 200, false);

    for (RestoreRequest request : List.of(KEEPING, DISCARDING)) {
      ImageSelection.Result result =
          selectImage(request, MetadataImage.EMPTY, Map.of("a", refused, "b", current));

      assertThat(result.image()).isEqualTo(current);
      assertThat(result.ancestry().ancestors())
          .map(ancestor -> ancestor.prefix().restoreTimeMs())
          .containsExactly(0L, 100L, 200L);
    }
  }

  @Test
  void prefersARestoreThatWasUsedToACopyWithLaterRoutes() {
    MetadataImage used = changeKeys(changeRoute(restoreImage(stale, 100, true)));

    for (RestoreRequest request : List.of(KEEPING, DISCARDING)) {
      assertThat(selectImage(request, stale, Map.of("a", used, "b", changeRoute(stale))).image())
          .isEqualTo(used);
    }
  }

  @Test
  void prefersTheLatestBackupToARestoreOfAnOlderOne() {
    MetadataImage latest = changeKeys(stale);
    MetadataImage restored = changeRoute(restoreImage(stale, 100, true));

    assertThat(selectImage(DISCARDING, latest, Map.of("a", restored)).image()).isEqualTo(latest);
  }

  @Test
  void operatorChoosesBetweenDivergedKeys() {
    MetadataImage backup = changeKeys(stale);
    Map<String, MetadataImage> copies = Map.of("a", changeKeys(restoreImage(stale, 100, true)));

    assertThatThrownBy(() -> selectImage(DISCARDING, backup, copies))
        .hasMessageContaining("diverged");
    assertThat(selectImage(new RestoreRequest(true, false, List.of("a")), backup, copies).image())
        .isEqualTo(backup);
    assertThat(selectImage(DISCARDING, MetadataImage.EMPTY, copies).image())
        .isEqualTo(copies.get("a"));
  }

  /** Node b was lost in a restore that kept the log, and has read a segment that a never saw. */
  @Test
  void operatorChoosesBetweenTwoContinuationsOfOneLog() {
    MetadataImage continued = changeRoute(restoreImage(stale, 100, false));
    MetadataImage returned = changeRoute(stale);
    Map<String, MetadataImage> copies = Map.of("a", continued, "b", returned);

    assertThatThrownBy(() -> selectImage(DISCARDING, MetadataImage.EMPTY, copies))
        .hasMessageContaining("same sequences");
    assertThatThrownBy(() -> selectImage(DISCARDING, returned, Map.of("a", continued)))
        .hasMessageContaining("same sequences");
    assertThatThrownBy(
            () -> selectImage(new RestoreRequest(true, false, List.of("b")), stale, copies))
        .hasMessageContaining("same sequences");
    assertThat(
            selectImage(DISCARDING, stale, Map.of("a", continued, "b", MetadataImage.EMPTY))
                .image())
        .isEqualTo(continued);
  }

  @Test
  void logHasDivergedOnlyIfBothHistoriesContinuedIt() {
    MetadataImage returned = changeRoute(stale);
    MetadataImage refused = restoreImage(stale, 100, false);
    MetadataImage discarded = changeRoute(restoreImage(refused, 200, true));
    MetadataImage continued = changeRoute(refused);

    for (MetadataImage image :
        List.of(
            stale,
            refused,
            discarded,
            changeRoute(restoreImage(discarded, 300, false)),
            changeRoute(restoreImage(returned, 100, false)))) {
      assertThat(Ancestry.haveLogsDiverged(returned, image)).isFalse();
      assertThat(Ancestry.haveLogsDiverged(image, returned)).isFalse();
    }
    for (MetadataImage image : List.of(continued, restoreImage(continued, 200, true))) {
      assertThat(Ancestry.haveLogsDiverged(returned, image)).isTrue();
      assertThat(Ancestry.haveLogsDiverged(image, returned)).isTrue();
      assertThat(Ancestry.haveLogsDiverged(stale, image)).isFalse();
    }
  }

  @Test
  void ignoresTheCopiesOfARehearsal() {
    ClusterSettings settings =
        SETTINGS.withLogRestart(new ClusterSettings.LastLogRestart(100, true), "blue");
    Map<String, MetadataImage> copies =
        Map.of(
            "a", writeEntry(changeKeys(restoreImage(stale, 100, true)), Tables.SETTINGS, settings));

    assertThat(selectImage(DISCARDING, stale, copies).image()).isEqualTo(stale);
    assertThat(selectImage(new RestoreRequest(true, true, List.of()), stale, copies).image())
        .isEqualTo(stale);
    assertThatThrownBy(() -> selectImage(DISCARDING, MetadataImage.EMPTY, copies))
        .hasMessageContaining("--from");
  }

  private static ImageSelection.Result selectImage(
      RestoreRequest request, MetadataImage backup, Map<String, MetadataImage> copies) {
    return new ImageSelection(
            request, backup, copies.keySet(), Set.of(), name -> requireNonNull(copies.get(name)))
        .selectImage();
  }

  private static MetadataImage restoreImage(
      MetadataImage source, long timeMs, boolean discardsLog) {
    MetadataImage imported =
        createImage(
            new LineageHistory.Restore(timeMs, MetadataRestore.readPrefix(source), discardsLog));
    return writeEntry(changeKeys(changeRoute(imported)), Ancestry.TABLE, Ancestry.ofImage(source));
  }

  private static MetadataImage changeRoute(MetadataImage image) {
    return writeEntry(image, Tables.ROUTES, new Route(0, 1, List.of()));
  }

  private static MetadataImage changeKeys(MetadataImage image) {
    return writeEntry(
        image, Tables.ENVIRONMENTS, new Environment(1, "shop", List.of(0), List.of()));
  }

  private static <T> MetadataImage writeEntry(MetadataImage image, Table<T> table, T value) {
    return new MetadataImage(image.zxid() + 1, 0, image.pages())
        .replaceTable(table, Map.of(Tables.SINGLETON_KEY, value));
  }

  private static MetadataImage createImage(LineageHistory.@Nullable Restore restore) {
    byte[] history =
        new LineageHistory(1, restore, List.of(new LineageHistory.Epoch(1, 7, 0))).toBytes();
    StoredPage page = new StoredPage(LineageHistory.PATH, new PageVersion(0, 0), 1, history);
    return writeEntry(
        new MetadataImage(1, 0, Map.of(page.path(), page)), Tables.SETTINGS, SETTINGS);
  }
}
