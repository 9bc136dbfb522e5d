// The fields of a form, made from a JSON Schema. What has no field of its own, such as a list, is written as JSON.

import { parse } from './api.js';
import { field, h } from './dom.js';

const MOST_DEPTH = 3;
const NUMBERS = { integer: '-?(0|[1-9][0-9]*)', number: '-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+\\-]?[0-9]+)?' };
const EXAMPLES = { 'date-time': '2027-01-05T12:00:00Z', date: '2027-01-05', duration: 'PT15M' };

/**
 * Returns the elements, and a `read` that gives their value. That is undefined if they were left empty.
 *
 * @param path the names of the fields that lead to this one
 */
export function controlFor(given, definitions, path = [], isRequired = true) {
  const schema = resolve(given, definitions);
  if (schema.properties && path.length < MOST_DEPTH) return group(schema, definitions, path, isRequired);
  const properties = { name: path.join('.') || 'message', required: isRequired };
  const labelled = (input, convert, hint = '') => ({
    elements: [field(`${path.at(-1) ?? 'The message'}${hint}`, input)],
    read: () => (input.value === '' ? undefined : convert(input.value)),
  });
  const choice = (texts, convert) =>
    labelled(h('select', properties, ['', ...texts].map((value) => h('option', { value }, value))), convert);

  if (schema.enum) return choice(schema.enum, String);
  if (schema.type === 'boolean') return choice(['yes', 'no'], (text) => text === 'yes');
  if (Object.hasOwn(NUMBERS, schema.type)) {
    const title = schema.type === 'integer' ? 'A whole number' : 'A number, such as 10.50';
    return labelled(h('input', { ...properties, pattern: NUMBERS[schema.type], title, inputMode: 'decimal' }), parse);
  }
  if (schema.type === 'string') {
    const input = h('input', { ...properties, required: isRequired && Boolean(schema.format), placeholder: EXAMPLES[schema.format] ?? '' });
    return { ...labelled(input, String), ...(isRequired && { read: () => input.value }) }; // An empty text is one too.
  }
  return labelled(h('textarea', { ...properties, rows: 3, placeholder: schema.type === 'array' ? '[]' : '{}' }), (text) => {
    try {
      return parse(text);
    } catch (failure) {
      throw new Error(`${properties.name} is not JSON: ${failure.message}`);
    }
  }, ', as JSON');
}

function group({ properties, required = [] }, definitions, path, isRequired) {
  const parts = Object.entries(properties).map(([name, schema]) => {
    const isNeeded = isRequired && required.includes(name) && !schema.anyOf;
    return [name, controlFor(schema, definitions, [...path, name], isNeeded)];
  });
  const elements = parts.flatMap(([, control]) => control.elements);
  return {
    elements: path.length > 0 ? [h('fieldset', {}, h('legend', {}, path.at(-1)), elements)] : elements,
    read() {
      const given = parts.map(([name, control]) => [name, control.read()]).filter(([, value]) => value !== undefined);
      return given.length > 0 || isRequired ? Object.fromEntries(given) : undefined;
    },
  };
}

/** Follows a reference, and takes the schema of a value that may also be null. */
function resolve(schema, definitions) {
  if (schema.$ref) return definitions[schema.$ref.split('/').at(-1)];
  const present = schema.anyOf?.filter(({ type }) => type !== 'null');
  return present?.length === 1 ? resolve(present[0], definitions) : schema;
}
