/** The commands of an operator: starting, founding, securing and mending a cluster. */
package dev.fermata.cli.cluster;
