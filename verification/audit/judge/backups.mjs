// What a restored cluster says of each workflow. Its tuples are judged as a read at the backup's position (history.mjs).
import { canonical, equal } from '../rig/basics.mjs';
import { cite, isSuccess } from './history.mjs';

export function* backups(history) {
  for (const { position, from, failure, readAt, statuses } of history.all('restore')) {
    const name = `the backup at ${position}`;
    if (failure) {
      yield ['backups', `${name} could not be restored and read: ${failure}`];
      continue;
    }
    if (readAt <= position) yield ['backups', `${name} was read at ${readAt} after its restore`];
    for (const { id, ack, outcome, statuses: told } of history.workflows) {
      const restored = statuses[id];
      const wasCommitted = outcome?.state === 'committed' && outcome.position < position;
      const isWrong = wasCommitted
        ? restored.state !== 'committed' || restored.position !== outcome.position || !equal(restored.result, outcome.result)
        : restored.state === 'committed' && restored.position < position;
      const isLost = restored.state === 'absent' && told.some((request) => isSuccess(request) && request.ended < from);
      if (isWrong || isLost) yield ['backups', `${name} has ${id} as ${canonical(restored)}, after ${cite(ack ?? told[0])}`];
    }
  }
}
