# lists: Each word of a bypass file becomes a domain

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The title `Sites to keep direct in my country` sent all of `.to` and `.in` directly, with no warning.
- **Cause.** A line was split as a typed list is, and any word is a valid top-level domain. So were `0.0.0.0 tracker.example`, `DOMAIN-SUFFIX,exile.example,PROXY`, `;exile.example` and `exile.example##.banner`, each of which sent its host directly. The negation `-exile.ir` was a rule that matched nothing. The page's box and `--bypass` had the same parser.
- **Fix.** A line has one rule. Any other refuses the file, by its number. A name with no dot counts only if it is a country's code in lower case, Punycode or `localhost`. Pasted text is held to the same words, but one line such as `lan,news` is taken as meant. Lines that end in CR alone now have their own numbers, and a pipe has the limit of 16 MiB too.
- **Tests.** Those of `app/src/bypass_file.rs` and `bypass_list.rs`.
- **Cost.** A file with several rules on a line, or a bare `lan`, no longer starts the client.
- **Rejected.** Skipping every doubtful line with a warning: `except exile.ir` would leave that site direct under `ir`, and a heading `Blocked` all that follows it. Refusing a bare `top` too: published lists of domains have such lines, and leaving one out is safe. Reading other formats: most of them list what must be proxied or blocked.
