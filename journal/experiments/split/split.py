#!/usr/bin/env python3
"""Splits the module `core` into nine. See ../../splitting-core.md.

Run it once, from the root of a clean checkout. It leaves its changes uncommitted.
If a class refers to a module or package that it may not use, it names the reference and stops.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORE = "dev.fermata.core"
MAIN, TEST = (f"src/{kind}/java/dev/fermata/core" for kind in ("main", "test"))

# Each module's packages, the modules that it uses directly, its libraries, and what it is for.
MODULES = {
    "base": ("schema port tuple service", "api", "protobuf jackson slf4j",
             "The records on disk and on the wire, the ports, tuples, and the rules of outside services."),
    "interpreter": ("workflow", "base continuations", "", "Runs, checkpoints, replays and rewinds a workflow."),
    "rpc": ("rpc admission view", "base", "", "Gets a request to its leader, and decides when there is room for it."),
    "control": ("control", "rpc", "", "The control group, which places replicas and leaders on nodes."),
    "space": ("space snapshot feed", "rpc", "", "A shard's tuples, snapshot reads, and the change feed."),
    "backup": ("backup archive", "rpc", "lz4", "Backups, and the continuous archive."),
    "home": ("home commit", "rpc interpreter", "cron",
             "The stored state of workflows, and the atomic commit across shards."),
    "worker": ("worker sandbox program", "home space backup", "", "Runs workflows, and sends their calls."),
    "core": ("shard cluster frontend inspect migration", "worker control", "",
             "Puts the protocols together as shards, a cluster and a front end for clients."),
}
LIBRARIES = {
    "protobuf": ("com.google.protobuf", "protobuf-java", None),
    "jackson": ("com.fasterxml.jackson.core", "jackson-core", None),
    "slf4j": ("org.slf4j", "slf4j-api", None),
    "lz4": ("at.yawk.lz4", "lz4-java", None),
    "cron": ("com.cronutils", "cron-utils", "9.2.1"),
}
NEW_PACKAGES = {
    "view": "The view of the cluster as each node reads it, and the positions that a lane fetches. Start at"
            " {@link Views}. The control group, which changes the view, builds on this package.",
    "workflow.trial": "Replays a journal to learn something and not to go on: whether new code follows it, or"
                      " what each branch did. Start at {@link MigrationCheck}.",
    "workflow.format": "How a journal's events and their parts are written and read. Start at {@link EventWriter}.",
    "home.tables": "The tables and indexes in which a home stores its workflows. Start at {@link Table}.",
    "home.machine": "The state machine that applies a home's log. It knows nothing of leaders. Start at {@link Home}.",
    "home.task": "What the tasks of a home's leader share. Start at {@link LeaderTask}.",
    "home.calls": "The leader's tasks that assign outside calls to senders, and notice lost senders. Start at"
                  " {@link CallDispatcher}.",
    "home.scheduling": "The leader's tasks that hand workflows to workers. Start at {@link WorkflowScheduler}.",
    "home.watches": "The leader's tasks that wake a workflow when a tuple arrives. Start at {@link Watches}.",
    "home.children": "The leader's tasks that start child workflows after a commit. Start at {@link ChildStarter}.",
}
NEW_MODULES = [name for name in MODULES if name != "core"]


def run(*command):
    return subprocess.run([str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True).stdout


def edit(path, old, new):
    text = Path(path).read_text()
    assert old in text, f"{path} no longer has: {old}"
    Path(path).write_text(text.replace(old, new, 1))


def move(old, new):
    new.parent.mkdir(parents=True, exist_ok=True)
    old.rename(new)


def files(*patterns):
    names = run("git", "ls-files", "-co", "--exclude-standard", "--", *patterns).splitlines()
    return [Path(name) for name in names if Path(name).exists() and not name.startswith("journal/")]


def folder(kind, package):
    return Path("core", kind, *package.split("."))


def move_method_to_home(owner, name):
    """`Home` is the state machine, so it may not call the leader's classes."""
    leader = folder(MAIN, "home.leader")
    text, home = (leader / f"{owner}.java").read_text(), (leader / "Home.java").read_text()
    method = re.search(rf"\n  /\*\*.*\n  static \w+ {name}\((.*\n)+?  }}\n", text)[0]
    imports = "".join(re.findall(r"^import .*\n", text, re.M))
    (leader / f"{owner}.java").write_text(re.sub(rf"\b{name}\(", f"Home.{name}(", text.replace(method, "")))
    home = home.replace(f"{owner}.{name}(", f"{name}(").replace("\nimport ", f"\n{imports}import ", 1)
    (leader / "Home.java").write_text(home.rstrip().removesuffix("}") + method + "}\n")


def planned_moves():
    for line in (HERE / "moves.tsv").read_text().splitlines()[1:]:
        old, new, names = line.split("\t")
        for name in names.split():
            if not (folder(MAIN, old) / f"{name}.java").exists():
                print(f"{old}.{name} is gone, and is left out.")
                continue
            yield MAIN, old, new, name
            if (folder(TEST, old) / f"{name}Test.java").exists():
                yield TEST, old, new, f"{name}Test"


def move_classes():
    moves = list(planned_moves())
    with tempfile.NamedTemporaryFile("w") as table:
        table.writelines(f"{CORE}.{old}.{name} {CORE}.{new}\n" for _, old, new, name in moves)
        table.flush()
        path = "core/target/classes:" + Path("core/target/test.classpath").read_text()
        java = Path(run("./fermata", "jdk").strip(), "bin/java")
        print(run(java, HERE / "MoveClasses.java", path, table.name), end="")
    for kind, old, new, name in moves:
        file = folder(kind, new) / f"{name}.java"
        move(folder(kind, old) / file.name, file)
        edit(file, f"package {CORE}.{old};", f"package {CORE}.{new};")
    renamed = {f"{CORE}.{old}.{name}": f"{CORE}.{new}.{name}" for _, old, new, name in moves}
    names = re.compile(r"\b(%s)\b" % "|".join(map(re.escape, renamed)))
    for file in files("*.java", "*.patch", "*.md"):
        file.write_text(names.sub(lambda found: renamed[found[1]], file.read_text()))
    for package, sign in NEW_PACKAGES.items():
        (folder(MAIN, package) / "package-info.java").write_text(f"/** {sign} */\npackage {CORE}.{package};\n")


def module_of(package):
    return next(name for name, module in MODULES.items() if package.split(".")[0] in module[0].split())


def usable_by(module):
    direct = [name for name in MODULES[module][1].split() if name in MODULES]
    return {module}.union(*map(usable_by, direct))


def check_and_unlink():
    """Comments may name a class that their module cannot see. Such a link becomes plain code."""
    sources = sorted(Path("core", MAIN).rglob("*.java"))
    package_of = {file: ".".join(file.relative_to(Path("core", MAIN)).parts[:-1]) for file in sources}
    upward = []
    for file in sources:
        text, usable = file.read_text(), usable_by(module_of(package_of[file]))
        code = re.sub(r"/\*.*?\*/|^import [\w.]+;", "", text, flags=re.S | re.M)
        for line, package, name in re.findall(rf"^(import (?:static )?{CORE}\.([a-z.]+)\.(\w+).*\n)", text, re.M):
            if module_of(package) not in usable:
                if re.search(rf"\b{name}\b", code):
                    upward.append(f"{package_of[file]}.{file.stem} uses {package}.{name}")
                text = text.replace(line, "")

        def link(found):
            package, name = found[2], found[3]
            if package:
                is_seen = module_of(package) in usable
            else:
                is_ours = any(other.stem == name for other in sources)
                is_seen = not is_ours or (file.parent / f"{name}.java").exists() or re.search(
                    rf"^import .*\.{name};|\b(class|record|enum|interface) {name}\b", text, re.M)
            return found[0] if is_seen else "{@code %s%s}" % (name, found[4].replace("#", "."))

        file.write_text(re.sub(rf"\{{@link[\s*]+({CORE}\.([a-z.]+)\.)?([A-Z]\w*)([^}}]*)\}}", link, text))
    if upward:
        sys.exit("These references point upwards. Mend them or the tables, and start again:\n" + "\n".join(upward))


def dependency(group, artifact, version, indent=4):
    lines = ["<dependency>", f"  <groupId>{group}</groupId>", f"  <artifactId>{artifact}</artifactId>"]
    lines += [f"  <version>{version}</version>"] if version else []
    return "".join(" " * indent + line + "\n" for line in lines + ["</dependency>"])


def own(module, indent=4):
    return dependency("dev.fermata", f"fermata-{module}", "${project.version}", indent)


def make_modules():
    template = Path("core/pom.xml").read_text()
    head, build = template[:template.index("  <artifactId>fermata-core")], template[template.index("  <build>"):]
    for name, (packages, uses, libraries, purpose) in MODULES.items():
        Path(name).mkdir(exist_ok=True)
        needs = [own(it) for it in uses.split()] + [dependency(*LIBRARIES[it]) for it in libraries.split()]
        Path(name, "pom.xml").write_text(
            f"{head}  <artifactId>fermata-{name}</artifactId>\n  <name>Fermata {name}</name>\n"
            f"  <description>{purpose}</description>\n\n  <dependencies>\n{''.join(needs)}  </dependencies>\n"
            + ("\n" + build if name == "base" else "</project>\n"))
        for package in packages.split():
            if name != "core" and folder(MAIN, package).exists():
                move(folder(MAIN, package), Path(name, MAIN, package))
    move(Path("core/src/main/protobuf"), Path("base/src/main/protobuf"))
    run("rm", "-r", "core/target")
    edit("pom.xml", "    <module>core", "".join(f"    <module>{it}</module>\n" for it in NEW_MODULES) + "    <module>core")
    # The mark of generated code is not kept in a JAR, and that code says nothing about null.
    edit("pom.xml", "Unannotated=true", f"Unannotated=true -XepOpt:NullAway:UnannotatedSubPackages={CORE}.schema")
    edit("replication/pom.xml", "fermata-core", "fermata-base")
    edit("cli/pom.xml", own("core", 8), "".join(own(it, 8) for it in MODULES))
    edit("cli/src/main/java/dev/fermata/cli/workflows/LocalRepository.java", '"fermata-core",',
         "".join(f'"fermata-{it}",' for it in reversed(MODULES)))


def enforce_modules():
    rows = "".join(f'    "{name}, {packages}, {" ".join(sorted(reachable(name)))}",\n'
                   for name, (packages, *_) in MODULES.items())
    edit("cli/src/test/java/dev/fermata/cli/ArchitectureTest.java", "  /** So a new route", f"""\
  /** Maven keeps a module from using one above it. This keeps each package in its module. */
  @ParameterizedTest(name = "{{0}}")
  @CsvSource({{
{rows}  }})
  void eachModuleOfTheProtocolsHasItsOwnPackages(String module, String own, String usable) {{
    classes()
        .that(DescribedPredicate.<JavaClass>describe(
            "are in " + module,
            type -> type.getSource().orElseThrow().getUri().toString().matches(
                ".*/(fermata-%1$s-\\\\d[^/]*|%1$s/target)/.*".formatted(module))))
        .should()
        .resideInAnyPackage(protocolPackages(own))
        .andShould()
        .onlyDependOnClassesThat(
            not(resideInAPackage("dev.fermata.core..")).or(resideInAnyPackage(protocolPackages(own + " " + usable))))
        .check(FERMATA);
  }}

  private static String[] protocolPackages(String names) {{
    return Stream.of(names.split(" ")).map(it -> "dev.fermata.core." + it + "..").toArray(String[]::new);
  }}

  /** So a new route""".replace(', ",\n', ", ''\",\n"))
    edit("cli/src/test/java/dev/fermata/cli/ArchitectureTest.java", "\nimport com.",
         "import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;\n"
         "import com.tngtech.archunit.core.domain.JavaClass;\nimport com.")


def reachable(module):
    return [package for name in usable_by(module) - {module} for package in MODULES[name][0].split()]


def refit_planted_bugs():
    """Gives each patch its files' new paths, and makes it again if a line near it has changed."""
    run("git", "add", "-A")
    renames = run("git", "diff", "--cached", "-M30%", "-l0", "--diff-filter=R", "--name-status", "HEAD")
    new_paths = dict(line.split("\t")[1:] for line in renames.splitlines())
    for patch in files("verification/planted/*.patch"):
        text = re.sub(r"(?<=[ab]/)core/\S+", lambda found: new_paths.get(found[0], found[0]), patch.read_text())
        patch.write_text(text)
        if subprocess.run(["git", "apply", "--check", patch], capture_output=True).returncode == 0:
            continue
        touched = re.findall(r"^\+\+\+ b/(\S+)", text, re.M)
        fuzzy = ["patch", "-s", "-f", "-p1", "--fuzz=3", "--no-backup-if-mismatch", "-r", os.devnull, "-i", patch]
        if subprocess.run(fuzzy, capture_output=True).returncode == 0:
            changes = re.sub(r"^(diff|index) .*\n", "", run("git", "diff", "--", *touched), flags=re.M)
            patch.write_text(re.split(r"^(?:diff|---) ", text, flags=re.M)[0] + changes)
        else:
            print(f"Refit {patch} by hand.")
        run("git", "checkout", "--", *touched)


assert not run("git", "status", "--porcelain"), "Commit your changes first."
run("./fermata", "build", "-Psuite", "-Dmaven.test.skip=false", "--projects", "core", "--also-make")
move_method_to_home("AnswerIntake", "isOutdated")
move_method_to_home("ChildStarter", "pauseOf")
move_classes()
check_and_unlink()
make_modules()
enforce_modules()
run("./fermata", "format")
refit_planted_bugs()
