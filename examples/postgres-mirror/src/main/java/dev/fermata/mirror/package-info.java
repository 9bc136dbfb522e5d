/**
 * An example of the change feed: it keeps a PostgreSQL table in step with a channel, and applies
 * each change exactly once. Start at {@link Mirror}. See docs/change-feed.md.
 */
package dev.fermata.mirror;
