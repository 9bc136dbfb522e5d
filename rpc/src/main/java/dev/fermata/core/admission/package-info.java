/**
 * Admission control: everything that delays or refuses work on a lane. Start at {@link
 * dev.fermata.core.admission.LaneScheduler}. This package knows nothing of what the work is.
 */
package dev.fermata.core.admission;
