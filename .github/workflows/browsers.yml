# A browser's update must fail no commit, so its handshake is compared with ours on a schedule.
name: Browsers
on:
  schedule:
    - cron: "0 6 * * 1"
  workflow_dispatch:
permissions:
  contents: read

jobs:
  hellos:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: scripts/install-test-tools browsers
      - run: cargo test --locked --release -p tollgate-transport --features installed-browsers --test browser_hello
