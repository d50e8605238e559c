# A job's history, and skipping an instruction

## The problem

One instruction with a negative amount stopped a tester's job. The tester could neither read it nor remove it, and had to ship a new build. No command said what a job had been told, or by whom. A key that came again with another amount was called a success.

## Choices

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Who decrypts? | The zone, which reads the ciphertext from the sink | Giving the command the job's salt would let it read every later instruction too |
| Where are the key and the sender kept? | In a second ciphertext, beside the body | Inside the body, every worker would have to parse them. In the clear, the sink would learn the senders' references |
| How does the sink see another body? | The zone sends 8 bytes of a keyed hash of the key and the body | A hash of the body alone would show the sink which instructions are equal |
| What does a skip leave in the inbox? | A blank, and a record in another table | Removing it would renumber the later ones, since a worker counts back from `consumed` |

The first draft let a step consume a blank like any instruction. A waiting job would then be woken with no instruction, which a job may take for its deadline, and pay early. So the sink passes over blanks at the front of an inbox by itself.

A retired job's instructions cannot be read, since its zone has erased the salt. Keeping the salt would break the promise that a zone erases a job's state.
