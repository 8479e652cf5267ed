package dev.baton.metadata.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.CorruptDataException;
import dev.baton.common.StoredFormat;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.common.Versioned;
import dev.baton.metadata.Table;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.registry.ApiKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageTest {
  private static final Table<ApiKey> TABLE = new Table<>("keys", ApiKey.class, 0);

  @ParameterizedTest
  @ValueSource(strings = {"{\"expiry\": 1}", "{\"kind\": \"billing\"}"})
  void entryOfNewerReleaseIsUnsupported(String json) {
    assertThatThrownBy(() -> parseEntry(json))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContaining("table keys");
  }

  @Test
  void malformedEntryIsCorrupt() {
    assertThatThrownBy(() -> parseEntry("{")).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void pageOfNewerReleaseIsUnsupported() {
    StoredPage page =
        new StoredPage(
            "/keys/key-a",
            new PageVersion(0, 0),
            1,
            new StoredFormat("BTMP", 2).wrapPayload(new byte[1]));

    assertThatThrownBy(() -> Page.decodePage(page)).isInstanceOf(UnsupportedVersionException.class);
  }

  private static void parseEntry(String json) {
    Page.parseEntry(TABLE, new Versioned<>(json.getBytes(UTF_8), 1));
  }
}
