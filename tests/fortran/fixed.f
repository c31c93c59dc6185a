C     mpif.h in fixed form.
      PROGRAM FIXED
      IMPLICIT NONE
      INCLUDE 'mpif.h'
      INCLUDE 'basics.inc'
      CALL FINISH
      END
