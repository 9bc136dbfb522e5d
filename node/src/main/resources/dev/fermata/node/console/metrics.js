// This node's metrics. A plain link would not carry the token.

import { send } from './api.js';
import { card, fill, h } from './dom.js';

export function metricsPage() {
  const text = h('pre', { className: 'long' });
  return {
    element: card("This node's metrics", text),
    async refresh() {
      fill(text, await send('GET', '/metrics'));
    },
  };
}
