// The parts that are made of scenes. A scene stages one case on a cluster of its own, and its name begins with the ids of journal/promises.md.
import fs from 'node:fs';
import { now, sleep } from '../rig/basics.mjs';
import { BUSY } from '../busy/scenes.mjs';
import { DEALS, NEXT_RELEASE, OVERLOAD, STANDBY } from '../deals/scenes.mjs';
import { Cluster } from '../rig/cluster.mjs';
import { serve } from '../rig/door.mjs';
import { BACKUPS } from './backups.mjs';
import { CLIENTS } from './clients.mjs';
import { CROWDS, FLOODS } from './crowds.mjs';
import { NEWS, PROMOTION } from './news.mjs';
import { CONFLICTS, PROGRAMS } from './programs.mjs';
import { CHORES, CLEAN_REBOOTS, EVICTIONS, FULL_DISKS, LASTING_LOSSES } from './recoveries.mjs';
import { SPRING } from './spring.mjs';
import { Stage } from './stage.mjs';
import { TEAMS } from './teams.mjs';
import { ODDITIES, PEAK, THAWS, TURNS } from './turns.mjs';
import { LINKS, LOSSES, MEMBERS, VOTERS, WANDERINGS } from './voters.mjs';

const SCENE_MILLIS = 300_000;

export const SCENES = {
  crowds: CROWDS,
  floods: FLOODS,
  links: LINKS,
  voters: VOTERS,
  wanderings: WANDERINGS,
  members: MEMBERS,
  losses: LOSSES,
  programs: PROGRAMS,
  conflicts: CONFLICTS,
  'idle-backups': BACKUPS,
  clients: CLIENTS,
  spring: SPRING,
  turns: TURNS,
  news: NEWS,
  teams: TEAMS,
  busy: BUSY,
  deals: DEALS,
  overload: OVERLOAD,
  standby: STANDBY,
  'next-release': NEXT_RELEASE,
  promotion: PROMOTION,
  evictions: EVICTIONS,
  oddities: ODDITIES,
  thaws: THAWS,
  peak: PEAK,
  'clean-reboots': CLEAN_REBOOTS,
  'full-disks': FULL_DISKS,
  chores: CHORES,
  'lasting-losses': LASTING_LOSSES,
};

export async function playScenes(name, dir, seed, deadline) {
  const scenes = Object.entries(SCENES[name]).filter(([title]) => new RegExp(process.env.SCENE ?? '').test(title));
  const [complaints, notes] = [[], []];
  let stage;
  await serve((call, means) => stage.onCall(call, means));
  process.on('unhandledRejection', (error) => stage.expect(false, error.message));
  for (const [index, [title, play]] of scenes.entries()) {
    const record = fs.createWriteStream(`${dir}/${name}-${index}.record`);
    stage = new Stage(new Cluster(`${dir}/${name}-${index}`), seed + index, (event) => record.writableEnded || record.write(`${JSON.stringify({ at: now(), ...event })}\n`));
    const outOfTime = sleep(Math.min(SCENE_MILLIS, deadline - now())).then(() => 'it did not end in time');
    const failure = await Promise.race([play(stage).then(() => null, ({ message }) => message), outOfTime]);
    stage.expect(!failure, failure);
    stage.isOver = true;
    await stage.kill(...stage.cluster.nodes);
    await stage.heal();
    await new Promise((resolve) => record.end(resolve));
    notes.push(`${stage.complaints.length > 0 ? 'FAILED' : 'passed'}: ${title}`, ...stage.notes.map((note) => `  ${note}`));
    complaints.push(...stage.complaints.map((complaint) => ['scenes', `${title}: ${complaint.replace(/\s+/g, ' ').slice(0, 3000)}`]));
  }
  return { complaints, coverage: { scenes: { scenes: scenes.length } }, notes };
}
