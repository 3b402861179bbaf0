# A click landed on a poll or a question that had just changed

**Found by** a tester of the clients. A second host's click reopened a closed poll, or marked a new question as answered. A viewer's vote went to a poll that had opened under the pointer.

**Cause.** Only the list of people refused a click on a button that had just moved or changed.

**Fix.** Polls and questions use the same guard. A change of a count alone is no change of meaning.

**Cost.** Such a button takes no click for a second, and says so.

**Test.** `TestAClickOnAPollOrAQuestionDoesWhatItWasAimedAt`.
