// One cluster under load and faults. What comes out is the record, and no opinion about it.
import { Dice, now, sleep, until } from '../rig/basics.mjs';
import { serve } from '../rig/door.mjs';
import { Bookings } from './bookings.mjs';
import { Client } from './client.mjs';
import { Features } from './features.mjs';
import { Rush } from './rush.mjs';
import { Services } from './services.mjs';
import { watchElections } from './watch.mjs';
import { Workload } from './workload.mjs';

// Counted back from the deadline: the last fault needs time to pass, and the last purchases time to end.
const LAST_FAULT_MILLIS = 55_000;
const LAST_PURCHASE_MILLIS = 40_000;
const STOCKTAKING_MILLIS = 10_000;

/**
 * The load stops when `disturb` returns. With `rush`, a number of purchases a second, there is a rush as well, and half
 * of the requests and of the services use HTTP/2. `door` is where the services listen. `withFeatures` adds the load of features.mjs,
 * and `withBookings` that of bookings.mjs.
 */
export async function trial(cluster, { seed, deadline, disturb, rush: perSecond = 0, door, withFeatures, withBookings }) {
  const record = [];
  const client = new Client(cluster.nodes, record, new Dice(seed + 1), perSecond > 0);
  const services = new Services(client, record, new Dice(seed + 2));
  const workload = new Workload(client, services, new Dice(seed + 3));
  const rush = new Rush(workload, new Dice(seed + 5), perSecond);
  const dice = new Dice(seed + 4);
  const { http, h2c } = await serve((call, means) => services.onCall(call, means), door);
  // Only suppliers get once calls, so the seed decides which version those meet.
  const mixed = seed % 2 === 0 ? [h2c, http] : [http, h2c];
  await cluster.deploy(...(perSecond > 0 ? mixed : [http]));

  await workload.start();
  if (perSecond > 0) await rush.start();
  const features = withFeatures ? new Features(cluster, workload, seed + 6, perSecond > 0 ? mixed[1] : http) : undefined;
  await features?.start();
  const bookings = withBookings ? new Bookings(cluster, workload, new Dice(seed + 9)) : undefined;
  await bookings?.start();
  watchElections(cluster, record, dice);
  sleep(deadline - LAST_PURCHASE_MILLIS - now()).then(() => workload.stop());
  await sleep(8000);
  await disturb({ record, dice, rush, workload, lastStart: deadline - LAST_FAULT_MILLIS, lastEnd: deadline - STOCKTAKING_MILLIS });
  workload.stop();
  await until(deadline - STOCKTAKING_MILLIS, () => workload.unfinished.size === 0);

  const stocktaking = Promise.all([features, bookings].map((load) => load?.drain(deadline - STOCKTAKING_MILLIS)))
    .then(() => workload.takeStock())
    .then(() => true);
  const complete = await Promise.race([stocktaking, sleep(deadline - now())]);
  let layout;
  await until(Math.min(deadline, now() + 8000), async () => {
    layout = await cluster.layout(cluster.nodes[0]);
    return layout?.shards.every(({ committing, holds }) => !committing && !holds);
  });
  record.push({ kind: 'end', complete: Boolean(complete), layout });
  // Requests that are still under way must not change what is judged.
  return record.map((event) => JSON.stringify(event));
}
