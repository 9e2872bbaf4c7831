# K15: An insert that is repeated on another home is stored twice

- **Found by:** Earlier reviews by models. The independent history tester, a model, reproduced it.
- **Symptom:** After `40003`, a client repeated its `INSERT` with `ON CONFLICT DO NOTHING` on another node, as the manual allowed.
- **Cause:** An `INSERT` writes to the connected node, and a key is unique only within a home.
- **Change:** The error names the home, and it and the manual say to repeat the write only there. The original script still fails.
  The second home cannot tell a repetition from a new row without asking the first, which may be cut off.
- **Test:** `key_is_not_added_while_a_home_may_have_an_unconfirmed_write` checks the message.
- **Cost:** None; only a message changed.
- **Later:** A replica candidate [recognizes the repetition](../design/repeated-inserts.md), and a role can have a fixed home.
