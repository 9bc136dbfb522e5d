// Faults that somebody else inflicted, turned into the events that the audit records for its own.
// Each line is `KIND FROM UNTIL WORDS…`, with times in seconds since 1970. README.md has the kinds.

// A view of the replicas may lag behind a move.
const STALE_VIEW_MILLIS = 5000;

export function toldFaults(lines, record) {
  const surveys = record.filter(({ kind }) => kind === 'survey');
  const details = {
    // As with the audit's own faults, it lasts until every node is ready again.
    fault: (words, { until }) => ({
      name: words.join(' '),
      until: surveys.find(({ at, isReady }) => isReady && at > until)?.at ?? until,
    }),
    freeze: () => ({}),
    rolling: ([node]) => ({ node }),
    exit: ([node], { from }) => ({ node, at: from }),
    service: () => ({}),
    isolation: ([node]) => ({ node }),
    outage: (absent, span) => ({ absent, shards: withoutMajority(absent, span, surveys) }),
  };
  return lines.map((line) => {
    const [kind, from, until, ...words] = line.trim().split(/\s+/);
    const span = { from: 1000 * from, until: 1000 * until };
    if (!details[kind] || !(span.from <= span.until)) throw new Error(`Not KIND FROM UNTIL WORDS…: ${line}`);
    return { kind, ...span, ...details[kind](words, span) };
  });
}

/** The shards that had no majority in any view that any node gave around that time. */
function withoutMajority(absent, { from, until }, surveys) {
  const views = surveys
    .filter(({ at }) => at > from - STALE_VIEW_MILLIS && at < until + STALE_VIEW_MILLIS)
    .flatMap(({ views }) => views);
  const lacksMajority = (replicas) => 2 * replicas.filter((id) => !absent.includes(id)).length < replicas.length;
  return [...(views[0]?.keys() ?? [])].filter((shard) => views.every((view) => lacksMajority(view[shard])));
}
