/**
 * The classic tuple-space programs: a {@link BagOfTasks}, the dining {@link Philosophers} and a
 * {@link Pipeline}. Each is concurrent inside, and one transaction outside.
 */
package dev.fermata.examples.classics;
