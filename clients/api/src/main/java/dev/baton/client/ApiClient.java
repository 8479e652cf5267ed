package dev.baton.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.baton.common.EventJson;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A blocking JSON client of equivalent nodes. It skips a node that is dead or frozen, or that
 * answers with a retryable status, and tries each node once per call. Calls throw {@link
 * ApiException} for an error status, and {@link UnavailableException} if no node answers.
 * Thread-safe.
 */
public final class ApiClient {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

  private final HttpClient http;
  private final List<String> urls;
  private final String token;
  private final Duration timeout;
  private final AtomicInteger preferredIndex;

  /** {@code urls} are base URLs such as {@code https://host:9400}. */
  public ApiClient(HttpClient http, List<String> urls, String token) {
    this(
        http,
        urls.stream().map(ApiClient::normalizeUrl).toList(),
        token,
        DEFAULT_TIMEOUT,
        new AtomicInteger());
  }

  private ApiClient(
      HttpClient http,
      List<String> urls,
      String token,
      Duration timeout,
      AtomicInteger preferredIndex) {
    this.http = http;
    this.urls = urls;
    this.token = token.strip();
    this.timeout = timeout;
    this.preferredIndex = preferredIndex;
  }

  public ApiClient withToken(String newToken) {
    return new ApiClient(http, urls, newToken, timeout, preferredIndex);
  }

  /** Returns a client that waits {@code newTimeout} for each node's answer. */
  public ApiClient withTimeout(Duration newTimeout) {
    return new ApiClient(http, urls, token, newTimeout, preferredIndex);
  }

  /** Escapes {@code text} for use as one path segment or one query parameter value. */
  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public JsonNode get(String path) {
    return sendWithFailover("GET", path, null, true);
  }

  /**
   * Sends {@code body} as JSON, or verbatim if it is a {@code byte[]}. A request that got no answer
   * is not repeated.
   */
  public JsonNode post(String path, @Nullable Object body) {
    return sendWithFailover("POST", path, body, false);
  }

  /** Like {@link #post}, for a request that is safe to repeat, such as a query. */
  public JsonNode postIdempotent(String path, @Nullable Object body) {
    return sendWithFailover("POST", path, body, true);
  }

  public JsonNode put(String path, Object body) {
    return sendWithFailover("PUT", path, body, true);
  }

  public JsonNode patch(String path, Object body) {
    return sendWithFailover("PATCH", path, body, true);
  }

  public JsonNode delete(String path) {
    return sendWithFailover("DELETE", path, null, false);
  }

  private JsonNode sendWithFailover(
      String method, String path, @Nullable Object body, boolean isIdempotent) {
    List<String> failures = new ArrayList<>();
    ApiException refusal = null;
    int firstIndex = preferredIndex.get();
    for (int attempt = 0; attempt < urls.size(); attempt++) {
      int index = (firstIndex + attempt) % urls.size();
      String url = urls.get(index);
      boolean isSent = false;
      try {
        // A frozen node accepts connections, so only a short request reveals it in time.
        if (attempt < urls.size() - 1) {
          sendRequest("GET", url + "/healthz", null, HEALTH_TIMEOUT);
        }
        isSent = true;
        JsonNode reply = sendRequest(method, url + path, body, timeout);
        preferredIndex.set(index);
        return reply;
      } catch (ApiException e) {
        if (isSent && !e.isRetryable()) {
          throw e;
        }
        refusal = e;
      } catch (ConnectException | HttpConnectTimeoutException _) {
        failures.add(url + ": cannot connect");
      } catch (IOException e) {
        if (isSent && !isIdempotent) {
          throw new UnavailableException(
              "%s %s%s got no answer and may have taken effect: %s".formatted(method, url, path, e),
              e);
        }
        failures.add(url + ": " + e.getMessage());
      }
    }
    throw refusal != null
        ? refusal
        : new UnavailableException(
            "no node answered %s %s: %s".formatted(method, path, String.join("; ", failures)));
  }

  private JsonNode sendRequest(
      String method, String url, @Nullable Object body, Duration requestTimeout)
      throws IOException {
    HttpRequest request =
        HttpClients.createRequest(url, requestTimeout)
            .header("Authorization", "Bearer " + token)
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(
                        body instanceof byte[] bytes ? bytes : Json.toBytes(body)))
            .build();
    HttpResponse<byte[]> response = HttpClients.sendRequest(http, request);
    JsonNode reply = parseReply(response.body());
    if (response.statusCode() / 100 != 2) {
      throw new ApiException(method + " " + url, response.statusCode(), reply);
    }
    return reply;
  }

  /**
   * A reply that is not JSON, such as {@code /metrics} or a proxy's error page, becomes a string.
   */
  private static JsonNode parseReply(byte[] body) {
    try {
      return EventJson.parseTree(body);
    } catch (InvalidInputException _) {
      return TextNode.valueOf(new String(body, UTF_8));
    }
  }

  private static String normalizeUrl(String url) {
    if (!url.strip().matches("(?i)https?://\\S+")) {
      throw new InvalidInputException("url \"" + url + "\" must start with http:// or https://");
    }
    return url.strip().replaceAll("/+$", "");
  }
}
