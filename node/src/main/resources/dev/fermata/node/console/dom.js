// The parts that pages are made of. A string only ever becomes a text node, never markup.

export function h(tag, { style, ...properties }, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.style, style);
  return fill(element, ...children);
}

/** Leaves out null and false, so that a part can be conditional. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const div = (className, ...children) => h('div', { className }, ...children);
export const span = (className, ...children) => h('span', { className }, ...children);
export const card = (title, ...children) => h('section', {}, h('h2', {}, title), ...children);
export const note = (text) => h('p', { className: 'note' }, text);
export const warning = (...children) => h('p', { className: 'warning' }, ...children);
export const button = (className, text, onclick) => h('button', { type: 'button', className, onclick }, text);
export const code = (text) => h('code', {}, text);
export const field = (label, input) => h('label', {}, label, input);

/** Only for words that come from a fixed set, since the word picks the colour. */
export const badge = (word, text = word) => span(`badge ${word}`, text);

export const count = (value) => value.toLocaleString('en', { maximumFractionDigits: value < 100 ? 1 : 0 });

export function millis(value) {
  const [unit, size] = [['days', 86_400_000], ['h', 3_600_000], ['min', 60_000], ['s', 1000]]
    .find(([name, least]) => value >= (name === 's' ? 1 : 2) * least) ?? ['ms', 1];
  return `${count(value / size)} ${unit}`;
}

export function address(page, parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return `#/${page}?${new URLSearchParams(given)}`;
}

export const inNamespace = (namespace, hash) => `?${new URLSearchParams({ namespace })}${hash}`;

/** Asks before an action, and says where it would act. */
export const agreed = (question) => confirm(`${question}\n\nNamespace: ${document.querySelector('#namespace').textContent}`);

export const link = (page, parameters, ...children) => h('a', { href: address(page, parameters) }, ...children);

/** A link to a channel's tuples, which may be in another namespace than the page. */
export function tuplesLink({ namespace, channel, key }, text) {
  const isOwn = !namespace || namespace === document.querySelector('#namespace').textContent;
  const href = address('tuples', { channel, key });
  return h('a', { href: isOwn ? href : inNamespace(namespace, href) }, text ?? `${isOwn ? '' : `${namespace}/`}${channel}/${key}`);
}

/** A heading that ends in # is over numbers. A row is a list of cells, or an element. */
export function table(headings, rows) {
  const className = (column) => (headings[column].endsWith('#') ? 'number' : '');
  const cells = (row) => row.map((cell, column) => {
    const element = h('td', { className: className(column) }, cell);
    element.dataset.heading = headings[column].replace('#', ''); // A narrow window shows it in the cell.
    return element;
  });
  const head = headings.map((text, column) => h('th', { className: className(column) }, text.replace('#', '')));
  return div('scroll', h('table', {},
    h('thead', {}, h('tr', {}, head)),
    h('tbody', {}, rows.map((row) => (Array.isArray(row) ? h('tr', {}, cells(row)) : row)))));
}

export function form(submitted, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submitted(Object.fromEntries(new FormData(event.target)));
  };
  return h('form', { onsubmit }, ...children);
}

/** Says when a list was read, since it does not refresh itself. */
export const asOf = (iso, ...more) => h('p', { className: 'note' }, ...more, 'Read at ', time(iso), '. ',
  button('inline', 'Read again', () => dispatchEvent(new Event('reopen'))));

/**
 * A form whose fields are the parameters of a page. The same ones again give a fresh page. Give the fields those as
 * their defaults, to which they are reset whenever the page is shown.
 */
export function filterForm(page, ...children) {
  return form((given) => {
    if (location.hash === address(page, given)) dispatchEvent(new Event('reopen'));
    else location.hash = address(page, given);
  }, ...children);
}

/** Draws again only what has changed, so that a refresh does not undo a selection or a click. */
export function view(draw) {
  const element = div('view');
  let drawn;
  element.show = (...values) => {
    const text = JSON.stringify(values);
    if (text !== drawn) patch(element, div('view', draw(...values)));
    drawn = text;
  };
  return element;
}

/** Makes a node like a fresh one, and keeps those of its descendants that are of the right kind. */
function patch(node, fresh) {
  if (node.nodeName !== fresh.nodeName) {
    node.replaceWith(fresh);
  } else if (node instanceof Text) {
    if (node.data !== fresh.data) node.data = fresh.data;
  } else {
    for (const name of new Set([...node.getAttributeNames(), ...fresh.getAttributeNames()])) {
      const value = fresh.getAttribute(name);
      if (value === null) node.removeAttribute(name);
      else if (name === 'style') node.style.cssText = value; // The page's policy forbids setting the attribute.
      else if (value !== node.getAttribute(name)) node.setAttribute(name, value);
    }
    node.onclick = fresh.onclick;
    const [before, after] = [[...node.childNodes], [...fresh.childNodes]];
    after.forEach((child, index) => (before[index] ? patch(before[index], child) : node.append(child)));
    before.slice(after.length).forEach((child) => child.remove());
  }
}

export function silence(shards) {
  return shards.length > 0 && warning(`Left out, since they do not answer: shards ${shards.join(', ')}.`);
}

/** In the reader's own zone, without the date if that is today, and without the year if that is this one. */
export function time(iso, withMillis) {
  const date = new Date(iso);
  const year = date.getFullYear() === new Date().getFullYear() ? undefined : 'numeric';
  const day = date.toDateString() === new Date().toDateString() ? {} : { year, month: 'short', day: 'numeric' };
  const clock = { hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23' };
  const text = date.toLocaleString([], { ...day, ...clock, fractionalSecondDigits: withMillis ? 3 : undefined });
  return h('time', { className: 'note', dateTime: iso, title: iso }, text);
}
