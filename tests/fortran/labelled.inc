if (error > 0) then
  if (error > 1) goto 10
  error = 0
10 end if
