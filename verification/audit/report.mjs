// Prints a verdict for each promise: node report.mjs FILE...
// A file is a part's findings (.json), or a record (.jsonl), which is judged afresh, with the R.faults beside R.jsonl if there is one.
import fs from 'node:fs';
import path from 'node:path';
import { verdictOn } from './judge/verdict.mjs';
import { readLines } from './rig/lines.mjs';
import { roughVerdictOn, TITLES } from './rough/judge.mjs';

const PROMISES = {
  1: '1. Acknowledged means saved',
  2: '2. All or nothing',
  3: '3. One order, in real time',
  4: '4. Resumed, not repeated',
  5: '5. No majority, no ack',
  finishes: 'Whatever was accepted ends',
  reasons: 'No abort without a business reason',
  answers: 'Answers and calls keep their form under faults',
  retries: 'No retry before Retry-After',
  migration: 'A migration moves a workflow, or leaves it as it was',
  delivery: 'Calls and starts after the commit happen if and only if it commits',
  feed: 'The change feed has exactly the commits',
  consumers: 'Each copy of a tuple is consumed once',
  triggers: 'Each scheduled time runs once, and each tuple expires once and not early',
  backups: 'A backup restores to the whole cluster at one position',
  operations: 'Resharding, upgrades and reboots need no operator',
  prepares: 'A prepare gets one ending: a confirm if and only if it is part of a commit',
  reservations: 'No rival takes what is reserved, and no reservation outlives its workflow',
  messages: 'Messages are taken once and in order, and each reply is that of the run that commits',
  notices: 'Each end is told, under one key',
  labels: 'Progress, labels and lists by label are current',
  ...TITLES,
  contract: 'The contract, to the letter',
  rules: 'The rules about values, limits, deploys and disks',
  doors: 'The doors of a secured cluster',
  scenes: 'The promises that each scene names',
  judge: 'The judge can fail',
};
const MOST_SHOWN = 8;

function load(file) {
  if (!fs.existsSync(file)) return { complaints: [], coverage: {}, notes: ['DID NOT FINISH'], unfinished: true };
  if (!file.endsWith('.jsonl')) return JSON.parse(fs.readFileSync(file, 'utf8'));
  const told = file.replace(/jsonl$/, 'faults');
  const lines = readLines(file);
  if (JSON.parse(lines.at(-1)).rough) return roughVerdictOn(lines);
  return verdictOn(lines, fs.existsSync(told) ? readLines(told) : []);
}

const parts = process.argv.slice(2).map((file) => ({ name: path.parse(file).name, ...load(file) }));
let passed = !parts.some(({ unfinished }) => unfinished);
for (const { name, notes } of parts) notes.forEach((note) => console.log(`${name}: ${note}`));

for (const [promise, title] of Object.entries(PROMISES)) {
  const witnesses = parts.filter(({ coverage }) => coverage[promise]);
  if (witnesses.length === 0) continue;
  const complaints = witnesses.flatMap(({ name, complaints }) =>
    complaints.filter(([broken]) => broken === promise).map(([, evidence]) => `${name}: ${evidence}`),
  );
  const isTested = witnesses.every(({ coverage }) => Object.values(coverage[promise]).every((cases) => cases > 0));
  const verdict = complaints.length > 0 ? 'BROKEN' : isTested ? 'KEPT' : 'UNTESTED';
  passed &&= verdict === 'KEPT';

  console.log(`\n${verdict.padEnd(9)}${title}`);
  for (const { name, coverage } of witnesses) {
    const cases = Object.entries(coverage[promise]).map(([what, count]) => `${count} ${what}`);
    console.log(`         ${name}: ${cases.join(', ')}`);
  }
  complaints.slice(0, MOST_SHOWN).forEach((complaint) => console.log(`       ! ${complaint}`));
  if (complaints.length > MOST_SHOWN) console.log(`       ! and ${complaints.length - MOST_SHOWN} more`);
}

console.log(passed ? '\nThe audit passed.' : '\nThe audit FAILED.');
process.exitCode = passed ? 0 : 1;
