/** A disk in memory for simulations, which can crash, lose power, go back in time and fail. */
package dev.fermata.replication.memory;
