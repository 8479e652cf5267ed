package dev.baton.bookkeeper.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Secrets;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;

/**
 * Admits a connection that presents the token. BookKeeper's TLS is an upgrade that the client may
 * omit, so this class also refuses plaintext connections when the cluster uses TLS.
 */
public final class BookieAuthentication implements BookieAuthProvider.Factory {
  private ClusterCredentials credentials = new ClusterCredentials(Secrets.generateSecret(), null);

  @Override
  public void init(ServerConfiguration configuration) {
    credentials = PeerSecurity.getCredentials(configuration);
  }

  @Override
  public String getPluginName() {
    return PeerSecurity.PLUGIN_NAME;
  }

  @Override
  public BookieAuthProvider newProvider(
      BookieConnectionPeer connection, GenericCallback<Void> completion) {
    return (token, sender) -> {
      boolean hasCertificate = !connection.getProtocolPrincipals().isEmpty();
      String presented = new String(token.getData(), UTF_8);
      boolean hasToken =
          credentials.secrets().stream()
              .anyMatch(
                  secret -> Secrets.isSameSecret(presented, PeerSecurity.deriveToken(secret)));
      if (hasToken && (hasCertificate || credentials.tls() == null)) {
        HandshakeGuard.admitCurrentConnection();
        completion.operationComplete(Code.OK, null);
      } else {
        sender.operationComplete(Code.UnauthorizedAccessException, null);
      }
    };
  }
}
