# The usual tasks, for https://just.systems. Each is one command that also runs without it.

# List the tasks.
default:
    @just --list

# Run a whole network on this machine.
devnet *arguments:
    cargo run --release --bin tollgate -- devnet {{ arguments }}

# Run the tests. Without root, it names those that it left out.
test *arguments:
    scripts/test {{ arguments }}

# Run all that a change must pass. It needs root.
ci:
    .ci/run

# Check the format, the lints and the documentation.
lint:
    scripts/lint

# Check the specification against its test vectors, and with a second client.
spec:
    scripts/check-spec

# Run a scenario of scenarios/ on shaped links. It needs root.
lab scenario:
    cargo run --release --bin tollgate-lab -- run scenarios/{{ scenario }}.toml --form live --out target/lab/{{ scenario }}

# Upgrade a devnet under load, from this tree to a patched copy of it.
upgrade:
    scripts/try-upgrade

# Build the release's files, and run them under Wine and qemu.
release:
    scripts/release
    scripts/try-release
