// Makes the JARs that the audit deploys, with the JDK and the API of the build that runs the cluster.
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { run } from './remote.mjs';

const QUICK_START = ['-J-XX:TieredStopAtLevel=1', '-J-XX:+UseSerialGC'];

/** An older release has no questions, so all calls of a program that is built with it are deeds. */
export const hasQuestions = (command) => !process.env.OLD_FERMATA_HOME || path.dirname(command) !== path.resolve(process.env.OLD_FERMATA_HOME);

/** The bytes of a JAR of `programs/NAME.java`, with its `VERSION` set. `command` is the path of `fermata`. */
export function compile(command, name, version = 0) {
  const source = fs.readFileSync(new URL(`../programs/${name}.java`, import.meta.url), 'utf8');
  const versioned = source.replace('VERSION = 0', `VERSION = ${version}`);
  return compileSource(command, name, hasQuestions(command) ? versioned : versioned.replaceAll('.question()', ''));
}

export function compileSource(command, name, source) {
  return inScratchFolder(command, async (dir, tool) => {
    fs.writeFileSync(`${dir}/${name}.java`, source);
    const home = path.dirname(command);
    await tool('javac', '-proc:none', '-cp', `${home}/lib/*:${home}/cli/target/lib/*`, '-d', 'classes', `${name}.java`);
    await tool('jar', 'cf', 'program.jar', '-C', 'classes', '.');
  });
}

/** The same code in a JAR with another hash. */
export function repack(command, jar, version) {
  return inScratchFolder(command, async (dir, tool) => {
    fs.copyFileSync(jar, `${dir}/program.jar`);
    fs.writeFileSync(`${dir}/version.txt`, `${version}`);
    await tool('jar', 'uf', 'program.jar', 'version.txt');
  });
}

async function inScratchFolder(command, make) {
  const jdk = (await run(command, ['jdk'])).stdout.trim();
  const dir = fs.mkdtempSync(`${os.tmpdir()}/fermata-program.`);
  await make(dir, (name, ...words) => run(`${jdk}/bin/${name}`, [...QUICK_START, ...words], { cwd: dir }));
  const bytes = fs.readFileSync(`${dir}/program.jar`);
  fs.rmSync(dir, { recursive: true });
  return bytes;
}
