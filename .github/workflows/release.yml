name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: write

jobs:
  release:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - name: Install the cross compilers and emulators
        run: |
          rustup default 1.95
          rustup target add x86_64-unknown-linux-musl aarch64-unknown-linux-musl x86_64-pc-windows-gnu
          sudo apt-get update
          sudo apt-get install -y g++-mingw-w64-x86-64 nasm wine wine64 qemu-user nftables
          pip install cargo-zigbuild ziglang
      - run: scripts/release
      - run: scripts/try-release
      - run: sudo scripts/try-apk target/release-files/*.apk target/release-files/tollgate-linux-x86_64
      - name: Draft the release
        env:
          GH_TOKEN: ${{ github.token }}
        run: gh release create "$GITHUB_REF_NAME" --draft --notes-file CHANGELOG.md target/release-files/*
