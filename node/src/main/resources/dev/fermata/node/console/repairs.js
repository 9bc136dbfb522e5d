// What an operator can do to one workflow.

import { ask, change, get, parse, send } from './api.js';
import { agreed, button, code, div, field, fill, form, h, warning } from './dom.js';

/** `tell` shows a remark on the page. */
export function repairs(id, refresh, tell) {
  const path = (route, query = {}) => `/v1/${route}/${encodeURIComponent(id)}?${new URLSearchParams(query)}`;

  /** `remark` gives what must be said about the answer, if it did not go as the operator meant. */
  const act = (request, remark = () => null) => request
    .then((answer) => {
      const text = remark(answer);
      if (text) alert(text);
      return refresh();
    })
    .catch((failure) => alert(failure.message));

  /** A workflow whose failure remains is paused again at once, and its page would look as if nothing had happened. */
  function watchResumed() {
    tell('');
    get(path('workflows', { wait: '1s' })).then(({ paused }) => paused && paused.reason !== 'operator'
      && tell(`It was resumed at ${new Date().toLocaleTimeString()}, and was paused again as ${paused.reason}.`), () => {});
  }

  /** The question quotes the pause and the request names it, since the workflow may have moved on meanwhile. */
  const decide = (paused, decision, question) => agreed(`${question}\n\n${paused.detail.split('\n- ')[0]}`)
    && act(change('DELETE', path('admin/pauses', { pause: paused.id, reason: 'conflict', [decision]: true })),
      ({ tookEffect }) => (tookEffect ? watchResumed() : `Nothing was done: ${id} is no longer in the pause that you have read.`));

  return {
    cancel: () => agreed(`Cancel ${id}? Nothing that it has staged will take effect.`)
      && act(ask('DELETE', path('workflows')), ({ state, reason }) => reason !== 'cancelled' && `Too late: ${id} had ${state} already.`),
    pause: () => act(change('PUT', path('admin/pauses')), ({ paused }) => !paused && `Too late: ${id} has ended or is committing.`),
    resume: ({ reason }) => act(change('DELETE', path('admin/pauses', { reason })).then(watchResumed)),
    accept: (paused) => decide(paused, 'accept', `Let ${id} commit with the changed values? The replies that it has had then count for those.`),
    waive: (paused) => decide(paused, 'waive', `Let ${id} go on as its pause describes for a waiver? The calls that it has sent are not undone, so sort those out with their services.`),
    retry: ({ service, operation, key }) => agreed(`Send ${service}/${operation} again under its key? What followed its failure is run again.`)
      && act(change('POST', path('admin/retries', { call: key }))),
    migrate: () => agreed(`Move ${id} to the latest deploy, if that follows its journal?`)
      && act(change('POST', '/v1/admin/migrations', { ids: [id] }), ({ results: [{ outcome, detail }] }) =>
        (outcome === 'current' ? 'It runs the latest deploy already.' : outcome !== 'migrated' && `Not migrated: ${detail ?? outcome}`)),
    answer: (need) => askForAnswer(need, async ({ body, status }) => {
      const receipt = parse(await send('POST', path('admin/answers', { key: need.call, status }), body));
      act(Promise.resolve(receipt), ({ repeat }) => repeat && 'Too late: the call had another answer already.');
    }),
  };
}

/** The dialog stays until `record` succeeds, so that a refused answer can be corrected. */
function askForAnswer({ subject, request }, record) {
  const refusal = div('view');
  const dialog = h('dialog', { onclose: () => dialog.remove() }, div('view',
    h('h2', {}, `Answer ${subject} in place of its service`),
    code(request),
    refusal,
    form((given) => record(given).then(() => dialog.close(), (failure) => fill(refusal, warning(failure.message))),
      field('The answer, as JSON. The first one stands for ever.', h('textarea', { name: 'body', rows: 6 })),
      field('HTTP status', h('input', { name: 'status', type: 'number', min: 200, max: 599, value: 200 })),
      h('button', {}, 'Record'),
      button('', 'Close', () => dialog.close()))));
  document.querySelector('main').append(dialog);
  dialog.showModal();
}
