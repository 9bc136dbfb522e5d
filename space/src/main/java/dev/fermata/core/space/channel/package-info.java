/**
 * A shard's committed tuples, laid out in its store. Start at {@link Channels}.
 *
 * <p>A small channel is one record, cached and written back. A large one becomes {@link
 * IndexedContents}, with a record for each tuple and an index for each field that patterns ask
 * about. The layout changes what an answer costs, and never the answer. Knows nothing of holds or
 * positions.
 */
package dev.fermata.core.space.channel;
