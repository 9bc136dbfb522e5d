export { Client } from "./client.js";
export type { Abortable, ChangePage, Filter, Query, Row, RowPage, Snapshot, Status, Transaction } from "./client.js";
export { AttemptFailedError, RefusedError, UnknownOutcomeError, WorkflowAbortedError } from "./errors.js";
export { timedId } from "./ids.js";
export { Decimal, fromJson, toJson } from "./json.js";
export { listener, type ListenerOptions } from "./listener.js";
export type { ClientOptions } from "./nodes.js";
export { Service, type Call, type Handler, type Participant } from "./service.js";
export type { Worker, WorkerOptions } from "./worker.js";
