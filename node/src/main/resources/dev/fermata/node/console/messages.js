// Sends a workflow a message, from a form that is made from its mailbox's record, and shows the reply.

import { exchange, get, parse } from './api.js';
import { button, card, div, fill, form, h, note, warning } from './dom.js';
import { controlFor } from './schemaform.js';

/** Returns a function that draws the card for a workflow, and one that fetches what it needs. */
export function mailboxes(id, refresh) {
  let schemas;
  const declared = (type) => schemas?.workflows[type]?.mailboxes ?? {};

  function draw(workflow) {
    const awaited = awaitedBy(workflow);
    const names = [...new Set([...awaited, ...Object.keys(declared(workflow.type))])];
    const open = (name) => compose(id, name, declared(workflow.type)[name]?.message ?? {}, schemas?.$defs, refresh);
    return workflow.state === 'running' && names.length > 0 && card('Send it a message',
      div('buttons', names.map((name) => button(awaited.includes(name) ? '' : 'plain', name, () => open(name)))),
      note(awaited.length > 0 ? 'It waits for those that are filled in.' : 'It waits for none of these now.'));
  }

  /** Without the schemas, a message can still be written as JSON. */
  async function load({ state, type, program }) {
    if (state === 'running' && program && !program.startsWith(schemas?.workflows[type]?.program)) {
      schemas = await get(`/v1/schemas?${new URLSearchParams({ workflow: id })}`).catch(() => undefined);
    }
    return Boolean(schemas);
  }

  return { draw, load };
}

const awaitedBy = ({ portrait }) => (portrait?.branches ?? [])
  .flatMap(({ waitingFor }) => [...(waitingFor?.subject ?? '').matchAll(/a message in ([\w.-]*\w)/g)].map(([, name]) => name));

/** One dialog is one message. Its id stays, so a double click or a second try cannot make two of it. */
function compose(id, mailbox, schema, definitions, refresh) {
  const messageId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  const path = `/v1/workflows/${encodeURIComponent(id)}/mailboxes/${encodeURIComponent(mailbox)}/${messageId}`;
  const control = controlFor(schema, definitions);
  const fields = h('fieldset', { className: 'bare' }, control.elements);
  const outcome = h('div', { className: 'view', role: 'status' });
  const submit = h('button', {}, 'Send');
  let isSaved = false;

  async function deliver(body) {
    for (let wait = '1s'; dialog.open; wait = '20s') {
      const { status, text } = await exchange('PUT', `${path}?wait=${wait}`, body);
      if (status === 200) return [h('h2', {}, 'Its reply'), h('pre', {}, JSON.stringify(parse(text), null, 2))];
      isSaved = true;
      fill(outcome, note('The message is saved, and has no reply yet. You may close this: the page will show the reply.'));
    }
    return null;
  }

  async function send() {
    if (submit.disabled) return;
    const wasUnknown = fields.disabled;
    let body;
    try {
      body = JSON.stringify(control.read());
      fields.disabled = submit.disabled = true;
      fill(outcome, await deliver(body));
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
    outcome));
  document.querySelector('main').append(dialog);
  dialog.showModal();
}
