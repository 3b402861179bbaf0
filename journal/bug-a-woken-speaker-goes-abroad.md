# A speaker whose laptop had slept went to a far region

**Found by** a tester of the clients. She stayed there, since a sender does not move unasked.

**Cause.** Her own relay was shunned for dropping her. The region's other one was shunned for saying that her session had ended.

**Fix.** That refusal counts against no relay. It costs nothing.

**Test.** `expired.test.js`.
