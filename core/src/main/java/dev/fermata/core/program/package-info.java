/**
 * Programs as JARs, stored by hash. A few shards keep each one on their {@link
 * dev.fermata.core.program.JarStore}, and every lane gets them through its {@link
 * dev.fermata.core.program.ProgramLoader}. They stay out of the control group's log, where a large
 * entry would hold up positions.
 */
package dev.fermata.core.program;
