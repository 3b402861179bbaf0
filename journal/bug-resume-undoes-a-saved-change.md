# A resume brought back a withdrawn camera, or replaced an acknowledged view

**Found by.** The review of the release at cb3363e.

**Cause.** A resume starts from the first copy that it finds. A newer copy with no publications was ignored, and views that came before the resume's ack were never compared with the saved one.

**Fix.** Each newer copy replaces inherited publications, even with none. Waiting views are judged by it as any other view is, and of two with one version the saved stands.

**Tests.** `TestAnOldCopyDoesNotBringBackAWithdrawnPublication`, `TestAViewBehindAResumeIsJudgedByTheSavedOne`.
