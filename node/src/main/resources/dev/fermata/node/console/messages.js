// Sends a workflow a message, from a form that is made from its mailbox's record, and shows the reply.

import { exchange, get, parse } from './api.js';
import { button, card, div, fill, form, h, note, warning } from './dom.js';
import { controlFor } from './schemaform.js';

/** Returns a function that draws the card for a workflow, and one that fetches what it needs. */
export function mailboxes(id, refresh) {
  let schemas;
  let latest;
  const declared = (type) => schemas?.workflows[type]?.mailboxes ?? {};

  function draw(workflow) {
    const awaited = awaitedBy(workflow);
    const names = [...new Set([...awaited, ...Object.keys(declared(workflow.type))])];
    const open = (name) => compose(id, name, declared(workflow.type)[name]?.message ?? {}, schemas?.$defs, refresh, () => latest);
    return workflow.state === 'running' && names.length > 0 && card('Send it a message',
      div('buttons', names.map((name) => button(awaited.includes(name) ? '' : 'plain', name, () => open(name)))),
      note(awaited.length > 0 ? 'It waits for those that are filled in.' : 'It waits for none of these now.'));
  }

  /** Without the schemas, a message can still be written as JSON. */
  async function load(workflow) {
    const { state, type, program } = workflow;
    latest = workflow;
    if (state === 'running' && program && !program.startsWith(schemas?.workflows[type]?.program)) {
      schemas = await get(`/v1/schemas?${new URLSearchParams({ workflow: id })}`).catch(() => undefined);
    }
    return Boolean(schemas);
  }

  return { draw, load };
}

const awaitedBy = ({ portrait }) => (portrait?.branches ?? [])
  .flatMap(({ waitingFor }) => [...(waitingFor?.subject ?? '').matchAll(/a message in ([\w.-]*\w)/g)].map(([, name]) => name));

/** The 64-bit FNV-1a hash. A page that is served over plain HTTP has no crypto.subtle. */
const hashOf = (text) => new TextEncoder().encode(text)
  .reduce((hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n), 0xcbf29ce484222325n).toString(36);

/**
 * A message's id follows from its body and from the workflow's messages, so a repeat has the same one in any dialog and
 * on any node. Returns the id for a new message with this body, and the last equal one if the workflow has any.
 */
function idsFor(mailbox, body, { messages = [], messagesOmitted = 0 }) {
  const stem = `console-${hashOf(`${mailbox} ${body}`)}-`;
  return { fresh: stem + (messagesOmitted + messages.length + 1), equal: messages.findLast(({ id }) => id.startsWith(stem))?.id };
}

/** One dialog is one message, unless its user asks for another. */
function compose(id, mailbox, schema, definitions, refresh, workflow) {
  const path = `/v1/workflows/${encodeURIComponent(id)}/mailboxes/${encodeURIComponent(mailbox)}`;
  const repeated = div('view');
  let messageId;
  const control = controlFor(schema, definitions);
  const fields = h('fieldset', { className: 'bare' }, control.elements);
  const outcome = h('div', { className: 'view', role: 'status' });
  const submit = h('button', {}, 'Send');
  let isSaved = false;

  async function deliver(body) {
    for (let wait = '1s', sent = messageId; dialog.open; wait = '20s') {
      const { status, text } = await exchange('PUT', `${path}/${sent}?wait=${wait}`, body);
      if (sent !== messageId) break;
      if (status === 200) return [h('h2', {}, 'Its reply'), h('pre', {}, JSON.stringify(parse(text), null, 2))];
      isSaved = true;
      fill(outcome, note('The message is saved, and has no reply yet. You may close this: the page will show the reply.'));
    }
    return null;
  }

  function chooseId(body) {
    const { fresh, equal } = idsFor(mailbox, body, workflow());
    messageId = equal ?? fresh;
    fill(repeated, equal && [
      warning('The workflow has this very message already, so it was not sent a second time.'),
      button('plain', 'Send it as a new message', () => sendAnew(body)),
    ]);
  }

  function sendAnew(body) {
    messageId = idsFor(mailbox, body, workflow()).fresh;
    fill(repeated);
    submit.disabled = submit.hidden = isSaved = false;
    return send();
  }

  async function send() {
    if (submit.disabled) return;
    const wasUnknown = fields.disabled;
    let body;
    try {
      body = JSON.stringify(control.read());
      if (!wasUnknown) chooseId(body);
      fields.disabled = submit.disabled = true;
      const reply = await deliver(body);
      if (!reply) return;
      fill(outcome, reply);
      submit.hidden = true;
    } catch (failure) {
      const isUnknown = body !== undefined && !(failure.status < 500);
      submit.hidden = [410, 422].includes(failure.status);
      submit.disabled = submit.hidden;
      fields.disabled = submit.hidden || isUnknown || wasUnknown || isSaved;
      fill(outcome, warning(failure.status === 422 && 'The workflow has refused it: ', failure.message,
        !submit.hidden && (isSaved ? ' The message is saved. Send it again to see its reply: it counts only once.'
          : isUnknown && ' It may have arrived. Send it again to find out: it counts only once.')));
    }
    await refresh().catch(() => {}); // The page tells of its own trouble.
  }

  const dialog = h('dialog', { onclose: () => dialog.remove() }, div('view',
    h('h2', {}, `A message to ${id}, in its mailbox ${mailbox}`),
    form(send, fields, submit, button('plain', 'Close', () => dialog.close())),
    repeated, outcome));
  document.querySelector('main').append(dialog);
  dialog.showModal();
}
