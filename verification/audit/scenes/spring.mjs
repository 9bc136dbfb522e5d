// A Spring bean as a service. Spring and the starter are taken from the example's application.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import fs from 'node:fs';
import path from 'node:path';
import { fileURLToPath } from 'node:url';
import { sleep } from '../rig/basics.mjs';
import { exchange } from '../rig/http.mjs';
import { run } from '../rig/remote.mjs';
import { homeOf, javaOf, launch } from './clients.mjs';
import { within } from './stage.mjs';

const APP = 'http://127.0.0.1:28600';
const SECRET = 'a-secret-of-some-length';
const ENDINGS = {
  returns: /^returns$/,
  refuses: /^REFUSED 404/,
  status: /^REFUSED 409/,
  annotated: /^REFUSED 410/,
  throws: /^REFUSED 500.*IllegalStateException/,
  errs: /^REFUSED 500/,
  null: /^REFUSED 500/,
};

export const SPRING = {
  async 'J3, J4: a bean needs its secret, and each way to end reaches the workflow'(stage) {
    const { dir } = stage.cluster;
    fs.writeFileSync(`${dir}.headers`, `${APP}/fermata Authorization: Bearer ${SECRET}\n`, { mode: 0o600 });
    stage.service = `${APP}/fermata/desk`;
    await stage.up(3, 3, [`--service-headers=${dir}.headers`]);
    const [tools, home] = [path.dirname(javaOf(stage)), `${dir}/n0`];
    fs.mkdirSync(home);
    await run(`${tools}/jar`, ['xf', process.env.SPRING_APP_JAR ?? `${homeOf(stage)}/examples/spring-shop/target/shop-app.jar`, 'BOOT-INF/lib'], { cwd: home });
    const classes = `${home}/classes:${home}/BOOT-INF/lib/*`;
    await run(`${tools}/javac`, ['-proc:none', '-cp', classes, '-d', `${home}/classes`, fileURLToPath(new URL('../programs/Bean.java', import.meta.url))]);
    const start = (...words) => launch(stage, 'bean', javaOf(stage), ['-cp', classes, 'bean.Bean', '--server.address=127.0.0.1', `--server.port=${new URL(APP).port}`, ...words]);
    const log = () => fs.readFileSync(`${dir}/bean.log`, 'utf8');

    for (const words of [[], ['--fermata.services.secrets='], ['--fermata.services.secrets=short']]) {
      assert.ok(await stage.inTime(40, once(start(...words), 'exit')), `J3: it starts with "${words}"`);
    }
    const app = start(`--fermata.services.secrets=${SECRET}`);
    assert.ok(await within(60, async () => (await exchange(APP, 'GET', '/')).status), 'the application did not start');
    const post = async (path, body, authorization) => {
      const headers = { 'fermata-call': 'k', 'idempotency-key': 'k', 'fermata-workflow': 'w', 'fermata-reply-token': 't', ...(authorization && { authorization }) };
      return (await exchange(APP, 'POST', path, body, { headers })).status;
    };
    const stranger = { what: 'stranger', text: '' };
    for (const authorization of [undefined, 'Bearer ', `Bearer ${SECRET}x`, `Bearer ${SECRET.slice(0, -1)}`, `Bearer ${SECRET.toUpperCase()}`]) {
      assert.equal(await post('/fermata/desk/act', stranger, authorization), 401);
    }
    for (const detour of ['/x/../fermata/desk/act', '/fermata;a/desk/act', '//fermata/desk/act', '/%66ermata/desk/act']) await post(detour, stranger);
    assert.equal(await post('/fermata/desk/act', { ...stranger, text: [] }, `Bearer ${SECRET}`), 400);
    assert.equal(await post('/fermata/desk/act', { ...stranger, text: 'x'.repeat(4_300_000) }, `Bearer ${SECRET}`), 413);
    assert.ok(!log().includes('ran stranger'), 'J3: the method ran for a request that was to be refused');

    const told = (operation, what) => stage.start(`${operation}-${what}`, 'asks', operation, what).then(({ id }) => stage.end(id)).then(({ result }) => result);
    for (const [what, ending] of Object.entries(ENDINGS)) {
      const result = await told('act', what);
      stage.expect(ending.test(result) && !result.includes('private'), `J4: a method that ${what} gave ${result}`);
    }
    assert.match(await told('missing', 'x'), /^REFUSED 501/);
    assert.ok(log().includes('a private message'), "J4: the message is not in the application's log");
    const later = told('act', 'later');
    assert.ok(await within(20, () => /^token /m.test(log())));
    await sleep(1000);
    await stage.ask('POST', `/v1/replies/${/^token (.*)/m.exec(log())[1]}`, { text: 'at last' });
    assert.equal(await later, 'at last');
    app.kill('SIGKILL');
  },
};
