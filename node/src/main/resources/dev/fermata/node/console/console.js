// Picks the page that the address names, and keeps it fresh.
//
// A page is a function of its address's parameters. It returns its element, and a `refresh` that
// fills the element in and says after how many milliseconds it would like to be called again.

import { Unauthorized, useToken } from './api.js';
import { callsPage } from './calls.js';
import { clusterPage } from './cluster.js';
import { card, field, form, h } from './dom.js';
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
]);
const RETRY_MILLIS = 2000;

const main = document.querySelector('main');
const trouble = document.querySelector('#trouble');
let current;

function show() {
  const address = location.hash.slice(2);
  const name = address.split('?')[0] || 'cluster';
  const parameters = Object.fromEntries(new URLSearchParams(address.slice(name.length)));
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash.startsWith(`#/${name}`) ? 'page' : null;
  }
  current = (PAGES.get(name) ?? clusterPage)(parameters);
  trouble.hidden = true;
  main.replaceChildren(current.element);
  keepFresh(current);
}

async function keepFresh(page) {
  while (page === current) {
    const millis = document.hidden ? RETRY_MILLIS : await refresh(page);
    if (!millis) return;
    await new Promise((resume) => setTimeout(resume, millis));
  }
}

async function refresh(page) {
  try {
    const millis = await page.refresh();
    if (page === current) trouble.hidden = true;
    return millis;
  } catch (failure) {
    if (page !== current) return 0;
    trouble.textContent = failure.message;
    trouble.hidden = false;
    if (failure instanceof Unauthorized) askForToken();
    return failure.isFinal ? 0 : RETRY_MILLIS;
  }
}

function askForToken() {
  const signIn = ({ token }) => {
    useToken(token);
    show();
  };
  main.replaceChildren(
    card('This cluster needs a token',
      form(signIn, field('Token', h('input', { name: 'token', type: 'password', required: true })),
        h('button', {}, 'Sign in'))));
}

addEventListener('hashchange', show);
show();
