// A record on disk. It can be longer than the longest string.
import fs from 'node:fs';

const LINES_PER_WRITE = 10_000;

export function writeLines(file, lines) {
  fs.writeFileSync(file, '');
  for (let from = 0; from < lines.length; from += LINES_PER_WRITE) {
    fs.appendFileSync(file, `${lines.slice(from, from + LINES_PER_WRITE).join('\n')}\n`);
  }
}

export function readLines(file) {
  const bytes = fs.readFileSync(file);
  const lines = [];
  for (let from = 0, end; from < bytes.length; from = end + 1) {
    end = bytes.indexOf('\n', from);
    if (end < 0) end = bytes.length;
    if (end > from) lines.push(bytes.toString('utf8', from, end));
  }
  return lines;
}
