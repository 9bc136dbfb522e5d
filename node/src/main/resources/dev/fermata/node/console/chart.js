// A line over the last two minutes, from zero to the highest value.

const SPAN_MILLIS = 120_000;
const LEAST_SPAN_MILLIS = 15_000;

function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export class Series {
  #points = [];

  add(value) {
    const now = performance.now();
    this.#points = this.#points.filter(({ at }) => now - at < SPAN_MILLIS);
    this.#points.push({ at: now, value });
    return this;
  }

  draw() {
    const now = this.#points.at(-1).at;
    const span = Math.max(LEAST_SPAN_MILLIS, now - this.#points[0].at);
    const top = 1.15 * Math.max(1, ...this.#points.map(({ value }) => value));
    const x = (at) => 100 - (100 * (now - at)) / span;
    const line = this.#points.map(({ at, value }) => `${x(at)},${100 - (100 * value) / top}`).join(' ');
    return svg('svg', { class: 'chart', viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': true },
      svg('polygon', { points: `${x(this.#points[0].at)},100 ${line} 100,100` }),
      svg('polyline', { points: line }));
  }
}
