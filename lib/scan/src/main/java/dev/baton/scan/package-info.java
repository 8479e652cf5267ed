/**
 * Filter and calculation specifications, and their evaluation on the columns of a block. Queries,
 * triggers and SLOs share them.
 */
package dev.baton.scan;
