/** The commands for operators: starting, bootstrapping, securing and repairing a cluster. */
package dev.fermata.cli.cluster;
