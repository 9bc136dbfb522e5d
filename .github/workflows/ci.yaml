name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: '17 2 * * *'

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # The fault tests make network namespaces and mounts of their own.
    container: { image: "debian:bookworm", options: --privileged }
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25 }
      - run: .ci/run

  nightly:
    if: github.event_name == 'schedule'
    runs-on: ubuntu-latest
    timeout-minutes: 300
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25, cache: maven }
      - name: The simulation catches every planted bug
        run: verification/planted/run
      - name: New seeds
        run: ./fermata simulate --from "$((GITHUB_RUN_NUMBER * 10000))" --seeds 10000
      - run: ./fermata coverage
      - uses: actions/upload-artifact@v4
        with: { name: coverage, path: cli/target/site/jacoco-aggregate }
