// The services of programs/Bookings.java: two participants that keep to the manual, and a desk that is told of each end.
import { sleep } from '../rig/basics.mjs';

export class Participants {
  #votes = new Map();
  #troubled = new Set();

  constructor(record, dice) {
    Object.assign(this, { record, dice });
  }

  async onCall(call, { respond, hangUp }) {
    const [, , operation, step = 'prepare'] = call.path.split('/');
    const isNotice = operation === 'ended';
    const { status, answer = {} } = isNotice ? { status: 200 } : this.#act(call, step);
    this.record.push({ kind: isNotice ? 'notice' : 'vote', ...call, operation, step, status, answer });

    await sleep(this.dice.pick(operation === 'extra' ? [0, 0, 480, 900] : [0, 0, 20, 200]));
    // It has acted, and the cluster is not told so. That happens once to a request, so no call runs out of attempts.
    if (this.#troubled.has(call.key) || !this.dice.chance(0.1)) return respond(status, answer);
    this.#troubled.add(call.key);
    return this.dice.chance(0.5) ? hangUp() : respond(503, {});
  }

  #act({ workflow, name }, step) {
    const id = `${workflow} ${name}`;
    if (!this.#votes.has(id)) this.#votes.set(id, { ref: `h${this.#votes.size}`, isYes: this.dice.chance(0.94) });
    const vote = this.#votes.get(id);
    if (step !== 'prepare') return { status: (vote.ending ??= step) === step ? 200 : 409 };
    if (vote.ending === 'release') return { status: 410 };
    return vote.isYes ? { status: 200, answer: { ref: vote.ref } } : { status: 402 };
  }
}
