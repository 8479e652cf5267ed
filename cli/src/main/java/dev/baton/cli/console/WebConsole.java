package dev.baton.cli.console;

import static java.util.Objects.requireNonNull;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.metadata.registry.ApiKey;
import dev.baton.node.KeyAuthenticator;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.HttpRouter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Serves the web console: static files that call the public API with the token that the user
 * enters. They hold no data, so they need no authentication.
 */
public final class WebConsole {
  private static final Pattern ASSET_NAME = Pattern.compile("[a-z-]+\\.(css|js|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Trusted Types with no policy make every assignment of markup to the DOM throw. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

  /** Concurrent requests, which need no key, share one copy of each file. */
  private static final Map<String, HttpResponse> RESOURCES = new ConcurrentHashMap<>();

  private WebConsole() {}

  /** Serves the operator's view at {@code /} of a controller. */
  public static void addOperatorRoutes(HttpRouter http) {
    addRoutes(http, "operator.html");
  }

  /** Serves the customer's view at {@code /} of a query node. */
  public static void addCustomerRoutes(HttpRouter http, KeyAuthenticator keys, String ingestUrl) {
    addRoutes(http, "customer.html");
    http.addRoute(
        "GET",
        "/console/node/environment",
        request -> {
          // The public API gives an ingest key and an unknown key the same code.
          if (keys.hasIngestKey(request)) {
            throw new BatonException(ErrorCode.FORBIDDEN, "an ingest_key cannot open the console");
          }
          String name = keys.authenticateRequest(request, ApiKey.Kind.READ).name();
          return HttpResponse.ofJson(200, Map.of("name", name, "ingest_url", ingestUrl));
        });
  }

  private static void addRoutes(HttpRouter http, String pageName) {
    // A browser does not retry a module, so no file may be refused for lack of request memory.
    http.addNonBlockingRoute("GET", "/", _ -> loadResource(pageName));
    // Query ranges follow the node's clock, because the browser's may be wrong.
    http.addRoute(
        "GET",
        "/console/node/time",
        _ -> HttpResponse.ofJson(200, Map.of("time_ms", System.currentTimeMillis())));
    String libraryDirectory = findChartLibraryDirectory();
    for (String name : List.of("uPlot.esm.js", "uPlot.min.css")) {
      http.addNonBlockingRoute(
          "GET", "/console/uplot/" + name, _ -> loadResource(libraryDirectory + name));
    }
    http.addNonBlockingRoute(
        "GET",
        "/console/{name}",
        request -> {
          String name = request.pathParameter("name");
          if (!ASSET_NAME.matcher(name).matches()
              || (!RESOURCES.containsKey(name) && WebConsole.class.getResource(name) == null)) {
            throw new BatonException(
                ErrorCode.NOT_FOUND, "the console has no file \"" + name + "\"");
          }
          return loadResource(name);
        });
  }

  /** Returns the resource directory of the uPlot WebJar, whose name contains its version. */
  private static String findChartLibraryDirectory() {
    String path = "/META-INF/maven/org.webjars.npm/uplot/pom.properties";
    try (InputStream input = requireNonNull(WebConsole.class.getResourceAsStream(path))) {
      Properties properties = new Properties();
      properties.load(input);
      return "/META-INF/resources/webjars/uplot/" + properties.getProperty("version") + "/dist/";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpResponse loadResource(String name) {
    return RESOURCES.computeIfAbsent(name, WebConsole::readResource);
  }

  private static HttpResponse readResource(String name) {
    String contentType =
        CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1)) + "; charset=utf-8";
    try (InputStream input = requireNonNull(WebConsole.class.getResourceAsStream(name))) {
      return new HttpResponse(
          200,
          Map.of(
              "content-type",
              contentType,
              "content-security-policy",
              CONTENT_SECURITY_POLICY,
              "x-content-type-options",
              "nosniff",
              "referrer-policy",
              "no-referrer",
              "cache-control",
              "no-cache"),
          input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
