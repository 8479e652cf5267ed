package dev.baton.controller.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.Secrets;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.AuthenticationProvider;

/**
 * Admits clients that present the cluster secret. ZooKeeper instantiates providers by class name,
 * so the secret's hash arrives in a system property.
 */
public final class SecretAuthenticationProvider implements AuthenticationProvider {
  static final String SCHEME = "baton";
  static final String SECRET_HASH_PROPERTY = "baton.metadata.secretHash";

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] secret) {
    if (!Secrets.isSameSecret(
        Secrets.hashSecret(new String(secret, UTF_8)),
        System.getProperty(SECRET_HASH_PROPERTY, ""))) {
      return KeeperException.Code.AUTHFAILED;
    }
    connection.addAuthInfo(new Id(SCHEME, "member"));
    return KeeperException.Code.OK;
  }

  @Override
  public boolean matches(String id, String aclExpression) {
    return id.equals(aclExpression);
  }

  @Override
  public boolean isAuthenticated() {
    return true;
  }

  @Override
  public boolean isValid(String id) {
    return true;
  }
}
