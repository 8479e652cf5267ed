/**
 * The controller role; {@link dev.baton.controller.ControlService} wires it.
 *
 * <p>Its private metadata tables are {@code switches} ({@link
 * dev.baton.controller.switching.SwitchHistory}), {@code audit} ({@link
 * dev.baton.controller.audit.AuditArchive}), {@code recovery-starts} and {@code
 * environment-counter}. Their values are those records as JSON, which the metadata store versions
 * and checksums.
 */
package dev.baton.controller;
