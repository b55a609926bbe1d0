# Two instructions of the group guide were unsafe

- **Found by** an independent check and a design review of dc4c931b.
- **Symptom.** Its `tar` wrote all keys to a file with mode 0644, and left the machine stopped after an error. It also asked for the same ACME settings on all machines, although only the ordering machine can answer a challenge.
- **Fix.** The command sets a umask, and the guide asks for certificate files for a shared name.
- **Cost.** None.
- **Test.** None: only the guide has changed.
