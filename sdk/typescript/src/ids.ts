import { randomUUID } from "node:crypto";

/** A fresh id that has its time in it, so that the cluster need not keep it for good. Use it for all tries of one start. */
export function timedId(): string {
  const millis = Date.now().toString(16).padStart(12, "0");
  return `t~${millis.slice(0, 8)}-${millis.slice(8)}-7${randomUUID().slice(15)}`;
}
