/**
 * Workflows that go wrong visibly under anything less than strict serializability. Each returns
 * what it saw, so that a model can hold it to that. They are deployed like any others, and see only
 * the API.
 */
package dev.fermata.verification.simulation.programs;
