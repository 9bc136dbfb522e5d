/** Backups and rolling restarts, on real processes under load, judged by the shared checker. */
package dev.fermata.cli.durability;
