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
  private String expectedToken = Secrets.generateSecret();
  private boolean requiresTls;

  @Override
  public void init(ServerConfiguration configuration) {
    ClusterCredentials credentials = PeerSecurity.getCredentials(configuration);
    expectedToken = PeerSecurity.deriveToken(credentials);
    requiresTls = credentials.tls() != null;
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
      if (Secrets.isSameSecret(new String(token.getData(), UTF_8), expectedToken)
          && (hasCertificate || !requiresTls)) {
        completion.operationComplete(Code.OK, null);
      } else {
        sender.operationComplete(Code.UnauthorizedAccessException, null);
      }
    };
  }
}
