/**
 * Programs as JARs, stored by hash. A few shards keep each JAR in their {@link
 * dev.fermata.core.program.JarStore}, and every lane loads it through its {@link
 * dev.fermata.core.program.ProgramLoader}, which is the place to start. JARs stay out of the
 * control group's log, where a large entry would delay positions.
 */
package dev.fermata.core.program;
