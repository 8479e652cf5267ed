/** Interprets stored OTLP data points: their kinds, series, increases and histogram buckets. */
package dev.baton.scan.metric;
