package dev.baton.bookkeeper.client;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.LayoutManager;
import org.apache.bookkeeper.meta.LedgerAuditorManager;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.bookkeeper.meta.LedgerUnderreplicationManager;
import org.apache.bookkeeper.meta.MetadataClientDriver;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;

/**
 * Connects BookKeeper's client to Baton's metadata store, in place of a ZooKeeper session of its
 * own.
 */
public final class MetadataDriver implements MetadataClientDriver, LedgerManagerFactory {
  private record Backend(LedgerManager ledgers, RegistrationClient bookies) {}

  private static final String SCHEME = "baton";
  private static final String BACKEND_PROPERTY = "batonMetadata";

  static {
    MetadataDrivers.registerClientDriver(SCHEME, MetadataDriver.class);
  }

  private @Nullable Backend backend;

  static void configureClient(
      ClientConfiguration configuration, LedgerManager ledgers, RegistrationClient bookies) {
    configuration.setMetadataServiceUri(SCHEME + "://metadata");
    configuration.setProperty(BACKEND_PROPERTY, new Backend(ledgers, bookies));
  }

  @Override
  public MetadataClientDriver initialize(
      ClientConfiguration configuration,
      ScheduledExecutorService scheduler,
      StatsLogger statistics,
      Optional<Object> context) {
    backend = (Backend) configuration.getProperty(BACKEND_PROPERTY);
    return this;
  }

  @Override
  public LedgerManagerFactory initialize(
      AbstractConfiguration configuration, LayoutManager layout, int version) {
    return this;
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public RegistrationClient getRegistrationClient() {
    return requireNonNull(backend).bookies();
  }

  @Override
  public LedgerManagerFactory getLedgerManagerFactory() {
    return this;
  }

  @Override
  public LedgerManager newLedgerManager() {
    return requireNonNull(backend).ledgers();
  }

  /** Returns null: ledger IDs derive from segment IDs. */
  @Override
  public @Nullable LedgerIdGenerator newLedgerIdGenerator() {
    return null;
  }

  @Override
  public int getCurrentVersion() {
    return 1;
  }

  @Override
  public void setSessionStateListener(SessionStateListener listener) {}

  @Override
  public void close() {}

  // Only BookKeeper's shell and its AutoRecovery daemon call the remaining methods.

  @Override
  public LayoutManager getLayoutManager() {
    throw new UnsupportedOperationException();
  }

  @Override
  public LedgerUnderreplicationManager newLedgerUnderreplicationManager() {
    throw new UnsupportedOperationException();
  }

  @Override
  public LedgerAuditorManager newLedgerAuditorManager() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void format(AbstractConfiguration<?> configuration, LayoutManager layout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean validateAndNukeExistingCluster(
      AbstractConfiguration<?> configuration, LayoutManager layout) {
    throw new UnsupportedOperationException();
  }
}
