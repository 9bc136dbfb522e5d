/**
 * Stand-ins for Tidewell's suppliers, credit bureau, approver and auditor, which tell a {@link
 * dev.fermata.stubs.StubListener} all that they see. Start at {@link dev.fermata.stubs.Stubs}. They
 * know a cluster only by its public HTTP API.
 */
package dev.fermata.stubs;
