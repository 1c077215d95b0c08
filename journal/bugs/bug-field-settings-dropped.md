# field: Settings are silently dropped

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A `client.toml` with one line left the client with no proxy and no page. Keys below a `[[founders]]`, `[[accounts]]` or `[[endpoints]]` table were ignored, so a network was founded with no credit.
- **Cause.** The usual ports were filled in only if the file was missing. Two structs took unknown keys.
- **Fix.** A folder's `client.toml` gets each port that it does not set. Those structs refuse unknown keys by name.
- **Tests.** `a_file_that_a_user_wrote_keeps_the_ports_that_it_does_not_set`, `a_setting_that_falls_into_the_table_above_it_is_refused_by_name`.
- **Cost.** To run without one of the three, name the file with `--config`.
- **What failed, and wrong guesses.** Putting the ports in `Config::default` would have opened them in every program that embeds a client.
