package dev.baton.jobs.rule;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Specifications;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Where an alert's notifications go. */
public record Recipient(Protocol type, String target) {
  public static final String ALERTMANAGER_PATH = "/api/v2/alerts";
  static final int MAX_RECIPIENT_COUNT = 20;

  /** The format of a notification. */
  public enum Protocol {
    WEBHOOK,
    ALERTMANAGER
  }

  public Recipient {
    Specifications.requireField(type, "type");
    Specifications.requireField(target, "target");
    target = target.strip();
    if (!isHttpUrl(target)) {
      throw new InvalidInputException("target \"" + target + "\" must be an http or https URL");
    }
  }

  /** Ignores the password, the scheme and the notation. A user name may select a tenant. */
  public boolean isEquivalentTo(Recipient other) {
    return type == other.type && listIdentifyingParts().equals(other.listIdentifyingParts());
  }

  private List<Object> listIdentifyingParts() {
    URI url = URI.create(target);
    int defaultPort = "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
    return List.of(
        Objects.toString(url.getUserInfo(), "").replaceFirst(":.*", ""),
        Objects.toString(url.getHost()).toLowerCase(Locale.ROOT),
        url.getPort() == defaultPort ? -1 : url.getPort(),
        url.getRawPath()
            .replaceFirst(
                type == Protocol.ALERTMANAGER ? "(" + ALERTMANAGER_PATH + ")?/?$" : "/$", ""),
        Objects.toString(url.getRawQuery(), ""));
  }

  private static boolean isHttpUrl(String text) {
    try {
      URI url = new URI(text);
      return url.getHost() != null
          && url.getPort() <= 65_535
          && ("http".equalsIgnoreCase(url.getScheme())
              || "https".equalsIgnoreCase(url.getScheme()));
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
