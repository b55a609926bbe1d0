# `accept-data-loss` with a wrong clock lowered the generation

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** The relay started below its last generation, and exited when a witness returned. Recipients order sends by generation too.
- **Cause.** With no replica or witness, only the calendar bounds the generation, and the relay used its own clock.
- **Fix.** A start that accepts a loss uses its peers' time if that is later. It needs two peers that agree.
- **Open.** If the lost run's clock was fast, no reachable relay knows its generation. A fixed margin would cover only smaller errors, and would add up with each loss. Learning the generation from a recipient's refusal needs a change of protocol, which was not tried.
- **Test.** `scenarios/slow-clock-lowers-generation`, and as an expected failure `scenarios/earlier-fast-clock-lowers-generation`.
