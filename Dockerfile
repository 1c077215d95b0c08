# See docs/install.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --profile dist -p tollgate

FROM debian:bookworm-slim
COPY --from=build /source/target/dist/tollgate /usr/local/bin/
RUN useradd --system --home-dir /data tollgate && install -d -m 700 -o tollgate /data
USER tollgate
WORKDIR /data
VOLUME /data
ENTRYPOINT ["tollgate"]
