// Workers pull calls. They lose responses, send one claim to two nodes at once, keep calls for long, and abandon them.
import { groupBy, now, range, sleep } from '../rig/basics.mjs';
import { isUnknown } from '../rig/http.mjs';

const LEASE_MILLIS = 3000;
// After this long, the manual lets a claim be answered without a silent home's calls.
const SILENT_HOME_MILLIS = 4000;

export class Leases {
  record = { claims: [], heartbeats: [], replies: [], ends: [] };
  #next = 0;
  #isOpen = true;

  constructor(stage) {
    this.stage = stage;
  }

  async run(isBusy) {
    const { stage } = this;
    const workers = range(4).map(async () => {
      while (this.#isOpen) await this.#claim();
    });
    await Promise.all(range(20).map(async () => {
      for (; isBusy(); await sleep(100)) {
        const id = `g${this.#next++}`;
        await stage.start(id, 'grinds', '');
        this.record.ends.push({ id, ...(await stage.end(id)) });
      }
    }));
    this.#isOpen = false;
    await Promise.all(workers);
  }

  /** Sends to any node, also to one that is frozen or cut off. A try that is given up is still recorded if it is answered. */
  async #insist(list, about, method, path, body, patience = 700) {
    const { stage } = this;
    for (;; await sleep(30)) {
      const sent = now();
      const response = stage.send(stage.dice.pick(stage.cluster.nodes), method, path, body).then((response) => {
        list.push({ ...about, sent, got: now(), status: response.status, calls: response.answer?.calls });
        return response;
      });
      const inTime = await Promise.race([response, sleep(patience)]);
      if (inTime && !isUnknown(inTime) && inTime.status !== 429) return inTime;
    }
  }

  async #claim() {
    const claim = `c${this.#next++}`;
    const ask = () => this.#insist(this.record.claims, { claim }, 'PUT', `/v1/services/mill/claims/${claim}?wait=500ms&limit=3&lease=${LEASE_MILLIS}ms`, undefined, 1200);
    const ways = { once: ask, again: () => ask().then(ask), twins: () => Promise.all([ask(), ask()]).then(([first]) => first) };
    const { status, answer } = await ways[this.stage.dice.weighted({ once: 2, again: 1, twins: 1 })]();
    this.stage.expect(status === 200, `R15: the claim ${claim} got ${status}`);
    answer.calls?.forEach((call) => this.#work(call));
  }

  async #work({ call, lease, token }) {
    const { dice } = this.stage;
    if (dice.chance(0.08)) return;
    for (const done = now() + (dice.chance(0.2) ? dice.between(2000, 7000) : 0); now() < done; ) {
      await sleep(LEASE_MILLIS / 4);
      const { status } = await this.#insist(this.record.heartbeats, { call, lease }, 'POST', `/v1/replies/${token}/heartbeat?lease=${lease}`);
      if (status !== 200 && dice.chance(0.5)) return;
    }
    await this.#insist(this.record.replies, { call, lease }, 'POST', `/v1/replies/${token}`, { text: lease });
  }

  finish() {
    const { claims, heartbeats, ends } = this.record;
    const leases = new Set(claims.flatMap(({ calls }) => calls ?? []).map(({ lease, call }) => lease + call));
    return `pulled calls: ${ends.length} workflows, ${ends.filter(({ result }) => result?.endsWith('LOST')).length} with a lost call, ${claims.length} tries of claims, ${leases.size} leases and ${heartbeats.length} heartbeats`;
  }

  static *judge({ claims, heartbeats, replies, ends }) {
    const tries = groupBy(claims, ({ claim }) => claim);
    const [beatsOf, repliesOf] = [heartbeats, replies].map((list) => groupBy(list, ({ call }) => call));
    const earliest = (list, field) => Math.min(...list.map((entry) => entry[field]));
    const sightings = claims.flatMap(({ calls, ...response }) => (calls ?? []).map((call) => ({ ...response, ...call })));
    const callsOf = groupBy(sightings, ({ workflow, operation }) => `${workflow} ${operation}`);
    for (const [name, seen] of callsOf) {
      const [{ call, once }] = seen;
      const [beats, answers] = [beatsOf.get(call) ?? [], repliesOf.get(call) ?? []];
      const [answerSentAt, answerSavedAt] = [earliest(answers, 'sent'), earliest(answers.filter(({ status }) => status === 200), 'got')];
      if (new Set(seen.map(({ call, token, key, body }) => JSON.stringify([call, token, key, body]))).size > 1) yield `Y3: ${name} came with different tokens, keys or bodies`;
      const leases = [...groupBy(seen, ({ claim, lease }) => `${claim} ${lease}`).values()].map((same) => {
        const [{ claim, lease }] = same;
        const claimedAt = earliest(tries.get(claim), 'sent');
        const renewals = beats.filter((beat) => beat.lease === lease && beat.status === 200).map(({ sent }) => sent);
        return { claim, lease, claimedAt, heldBy: earliest(same, 'got'), heldUntil: Math.max(claimedAt, ...renewals) + LEASE_MILLIS };
      });
      if (once && leases.length > 1) yield `Y3: the once call ${name} had ${leases.length} leases`;
      for (const one of leases) {
        const isHeldAt = (time) => time < one.heldUntil && time < answerSentAt;
        if (leases.some((other) => other !== one && other.heldBy < one.heldUntil && one.heldBy < other.heldUntil)) yield `Y1: ${name} had another lease beside ${one.lease}`;
        if (one.claimedAt > answerSavedAt) yield `B4: ${name} was leased to ${one.claim} after its answer`;
        if (beats.some(({ lease, status, got }) => lease === one.lease && status === 410 && isHeldAt(got))) yield `Y1: the lease ${one.lease} of ${name} ended early`;
        if (answers.some(({ lease, status, got }) => lease === one.lease && status === 410 && got < one.heldUntil)) yield `Y1: the answer to ${name} was refused within its lease`;
        const repeats = tries.get(one.claim).filter(({ status, sent, got }) => status === 200 && sent > one.heldBy && got - sent < SILENT_HOME_MILLIS && isHeldAt(got));
        if (repeats.some(({ calls }) => !calls.some((other) => other.call === call))) yield `Y2: a repeat of ${one.claim} lacks ${name}`;
      }
    }
    for (const { id, state, result, ...rest } of ends) {
      if (state !== 'committed') {
        yield `R6, R7: ${id} ended as ${state} ${JSON.stringify(rest)}`;
        continue;
      }
      for (const [index, used] of result.split(' ').entries()) {
        const name = `${id} ${['keyed', 'once'][index]}`;
        const answers = repliesOf.get(callsOf.get(name)?.[0].call) ?? [];
        const savedAt = earliest(answers.filter(({ status }) => status === 200), 'got');
        const isRight = used === 'LOST' ? savedAt === Infinity : answers.some(({ lease, sent }) => lease === used && sent < savedAt);
        if (!isRight) yield `Y4: ${name} gave the program ${used}, after the answers ${JSON.stringify(answers)}`;
      }
    }
  }

  static FORGERIES = {
    'a call is leased twice at once': ({ claims }) => {
      // A late repeat of a claim may be answered after its lease is sure to last.
      const first = claims.find(({ claim, calls, got }) => calls?.length && !calls[0].once && claims.every((other) => other.claim !== claim || got - other.sent < 1000));
      claims.push({ ...first, claim: 'forged' });
    },
    'a repeat of a claim is empty': ({ claims, replies }) => {
      const first = claims.find(({ calls, sent, got }) => got - sent < 100 && calls?.some(({ call }) => !replies.some((reply) => reply.call === call)));
      claims.push({ ...first, sent: first.got + 1, got: first.got + 2, calls: [] });
    },
    'a lease ends early': ({ heartbeats }) => {
      const beat = heartbeats.find(({ status, sent, got }) => status === 200 && got - sent < 1000);
      heartbeats.push({ ...beat, status: 410 });
    },
    'a saved answer is lost': ({ ends }) => {
      const end = ends.find(({ result }) => !result.endsWith('LOST'));
      end.result = end.result.replace(/ .*/, ' LOST');
    },
  };
}
