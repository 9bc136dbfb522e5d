/**
 * The black-box fault test: real processes under load, seen only as clients and outside services
 * see them. Start at {@link dev.fermata.verification.chaos.Chaos}. The faults come from {@code
 * nemesis}, or from whoever runs the machines; the judgement is {@code checker}'s.
 */
package dev.fermata.verification.chaos;
