#!/usr/bin/env bash
# Installs what a peer needs, unless it is there: install.sh node | postgresql
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"

fail() {
  echo "$1" >&2
  exit 1
}

case "$1" in
  node) # Node itself, Restate's server and both SDKs, all into ./node_modules.
    [ node_modules/.package-lock.json -nt package-lock.json ] && exit 0
    command -v npm >/dev/null || fail "The peers are installed with npm: 'apt-get install npm'."
    npm ci --no-audit --no-fund
    ;;
  postgresql)
    compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null && exit 0
    [ "$(id -u)" = 0 ] || fail "DBOS needs PostgreSQL: 'sudo apt-get install postgresql'."
    apt-get update
    DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends postgresql
    service postgresql stop # The package starts a server, which the benchmark has no use for.
    ;;
esac
