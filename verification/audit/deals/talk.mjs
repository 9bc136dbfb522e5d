// What the loads of these scenes share.
import { now, range, sleep } from '../rig/basics.mjs';
import { isUnknown } from '../rig/http.mjs';

/** Repeats a request until its outcome is known, whatever that is. */
export async function insist(stage, method, path, body, options) {
  for (;; await sleep(200)) {
    const response = await stage.send(stage.dice.pick(stage.present()) ?? stage.cluster.nodes[0], method, path, body, options);
    if (!isUnknown(response) && response.status !== 429) return response;
  }
}

/** Sends a message, and waits for the response unless the workflow is paused. */
export async function converse(stage, id, name, what, amount = 0) {
  const sent = now();
  for (;;) {
    const { status, answer } = await insist(stage, 'PUT', `/v1/workflows/${id}/mailboxes/steps/${name}?wait=3s`, { what, amount });
    if (status !== 202 || (await stage.ask('GET', `/v1/workflows/${id}`)).paused) return { sent, got: now(), status, answer };
  }
}

/** Sends the last message, which gets no response. */
export const dismiss = (stage, id) => insist(stage, 'PUT', `/v1/workflows/${id}/mailboxes/steps/end?wait=0s`, { what: 'end', amount: 0 });

/** The status, once the workflow has ended or has a pause that `counts`. */
export async function standstill(stage, id, counts = () => true) {
  for (;;) {
    const status = await stage.ask('GET', `/v1/workflows/${id}?wait=300ms`);
    if (status.state !== 'running' || (status.paused && counts(status.paused))) return status;
  }
}

export function repeatWhile(isBusy, width, pause, step) {
  return Promise.all(range(width).map(async () => {
    for (; isBusy(); await sleep(pause)) await step();
  }));
}
