/**
 * The replicated state of each workflow at its home: its record, its call table, and its journal
 * with checkpoints. Start at {@link dev.fermata.core.home.state.WorkflowState}. This package does
 * not interpret events, and knows nothing of leaders and workers.
 */
package dev.fermata.core.home.state;
