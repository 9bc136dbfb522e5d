/**
 * The rules by which a Java value becomes JSON, and their limits. The nodes, the test kit and the
 * Java client all run this code. It is no API: applications and workflows must not use it.
 */
package dev.fermata.values;
