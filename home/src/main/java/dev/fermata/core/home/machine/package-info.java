/**
 * The state machine that applies a home's log. It knows nothing of leaders. Start at {@link Home}.
 */
package dev.fermata.core.home.machine;
