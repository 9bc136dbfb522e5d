// Picks the page that the address names, and keeps it fresh.
//
// A page is a function of its address's parameters. It returns its element, and a `refresh` that
// fills the element in and says after how many milliseconds it would like to be called again.

import { Silence, Unauthorized, get, hasToken, useToken } from './api.js';
import { callsPage } from './calls.js';
import { clusterPage } from './cluster.js';
import { watchCondition } from './condition.js';
import { card, field, form, h, inNamespace } from './dom.js';
import { metricsPage } from './metrics.js';
import { triggersPage } from './triggers.js';
import { tuplesPage } from './tuples.js';
import { workflowPage } from './workflow.js';
import { workflowsPage } from './workflows.js';

const PAGES = new Map([
  ['cluster', clusterPage],
  ['workflows', workflowsPage],
  ['workflow', workflowPage],
  ['calls', callsPage],
  ['triggers', triggersPage],
  ['tuples', tuplesPage],
  ['metrics', metricsPage],
]);
const RETRY_MILLIS = 2000;
const PATIENCE_MILLIS = 1000;
const MOST_VISITS = 20;

const main = document.querySelector('main');
const trouble = document.querySelector('#trouble');
const waiting = document.querySelector('#waiting');
const signOut = document.querySelector('#sign-out');
const namespace = document.querySelector('#namespace');

/** The pages of the latest entries of the browser's history, so that Back finds the same place in a list. */
const visits = new Map();

/** A new object for each showing of a page, so that the refreshes of an earlier one stop. */
let current;

function show() {
  if (current) current.page.scrolled = scrollY;
  const address = location.hash.slice(2);
  const asked = address.split('?')[0];
  const name = PAGES.has(asked) ? asked : 'cluster';
  const parameters = Object.fromEntries(new URLSearchParams(address.slice(asked.length)));
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash.startsWith(`#/${name}`) ? 'page' : null;
  }
  const page = visits.get(history.state) ?? remember(PAGES.get(name)(parameters));
  current = { page };
  document.title = `${parameters.id ?? parameters.channel ?? name[0].toUpperCase() + name.slice(1)} – Fermata`;
  trouble.hidden = waiting.hidden = true;
  signOut.hidden = !hasToken();
  main.replaceChildren(page.element);
  main.querySelectorAll('form').forEach((edited) => edited.reset());
  scrollTo(0, page.scrolled ?? 0);
  keepFresh(current);
}

function remember(page) {
  history.replaceState(Math.random(), '');
  visits.set(history.state, page);
  if (visits.size > MOST_VISITS) visits.delete(visits.keys().next().value);
  return page;
}

async function keepFresh(showing) {
  while (showing === current) {
    const millis = document.hidden ? RETRY_MILLIS : await refresh(showing);
    if (!millis) return;
    await new Promise((resume) => setTimeout(resume, millis));
  }
}

async function refresh(showing) {
  const patience = setTimeout(() => showing === current && (waiting.hidden = false), PATIENCE_MILLIS);
  const { millis, failure } = await showing.page.refresh().then((millis) => ({ millis }), (failure) => ({ failure }));
  clearTimeout(patience);
  if (showing !== current) return 0;
  waiting.hidden = true;
  trouble.hidden = !failure || failure instanceof Silence; // The condition tells of a silence.
  if (!failure) return millis;
  if (failure.status === 403 && !location.hash) location.replace('#/workflows'); // A team's first page.
  trouble.textContent = failure.message;
  if (failure instanceof Unauthorized) askForToken();
  return failure.isFinal ? 0 : RETRY_MILLIS;
}

function signIn(token) {
  useToken(token);
  showAfresh();
}

function showAfresh() {
  visits.clear();
  show();
  namespace.textContent = '';
  showNamespace();
}

function showNamespace() {
  get('/v1/namespace').then(
    ({ name }) => (namespace.textContent = name),
    (failure) => failure.isFinal || setTimeout(showNamespace, RETRY_MILLIS));
}

function askForToken() {
  main.replaceChildren(
    card('This cluster needs a token',
      form(({ token }) => signIn(token), field('Token', h('input', { name: 'token', type: 'password', required: true })),
        h('button', {}, 'Sign in'))));
}

history.scrollRestoration = 'manual';
signOut.onclick = () => signIn('');
document.querySelector('header form').onsubmit = (event) => {
  event.preventDefault();
  // An id or a filter would mean something else there, so only the kind of page is kept.
  location.assign(inNamespace(event.target.namespace.value, document.querySelector('nav [aria-current]')?.hash ?? ''));
};
// The first click of a double one may put another button under the pointer.
main.addEventListener('click', (event) => event.detail > 1 && event.target.closest('button') && event.stopPropagation(), true);
addEventListener('hashchange', show);
addEventListener('reopen', () => {
  visits.delete(history.state);
  show();
});
showAfresh();
watchCondition(document.querySelector('#condition'));
