# apps 9: A site in a bypassed range goes by the exit when it is visited by name

**Not a bug.**

- **Found by** an outside test.
- **How it showed.** The site saw the exit, and its 5 MB were paid for. The guides did not say that a range covers only addresses, and now do.
- **Cause.** A name gets a fake IP, and only the exit resolves it.
- **Rejected.** Resolving every name at home tells the censor every site. Resolving through an exit lets that exit answer with a bypassed address that the censor watches. The user would then send a banned site's hello there, from her own address.
- **Cost.** A site that is visited by name must be listed by name.
