# Reads gfortran's parse tree, and fails for an MPI call with either of these:
#
# - A section of an array of character(:), such as names(2:3). gfortran takes it from the wrong place.
# - An associate name that may have gaps, in a call without an interface. gfortran passes it as if it had none.
#
# The tree shows a variable as procedure:name, and a whole array as name(FULL).

function refuse(what, remedy) {
    printf "%s: Error: in %s, gfortran would pass the wrong elements to MPI for %s. %s.\n", source, procedure, what, remedy
    status = 1
}

# The subscripts from the parenthesis that has just opened to its match, with a 1 for each variable.
function subscripts(text,    depth, end, letter, list) {
    for (depth = 1; depth && end < length(text);) {
        letter = substr(text, ++end, 1)
        depth += (letter == "(") - (letter == ")")
        if (depth == 1 && letter != ")")
            list = list letter
    }
    gsub(/[a-zA-Z][a-zA-Z0-9_$]*:[a-z_][a-z0-9_$]*/, "1", list)
    return list
}

# Whether this line has the array with subscripts that match the pattern.
function is_passed(array, pattern,    rest, at) {
    for (rest = $0; at = index(rest, array "(");) {
        rest = substr(rest, at + length(array) + 1)
        if (subscripts(rest) ~ pattern)
            return 1
    }
}

function may_have_gaps(selector,    parts, count, last, array, list) {
    count = split(selector, parts, / % /)
    last = (count > 1 ? "% " : "(") parts[count]
    if (!match(substr(last, 2), /\(/))
        return 0
    array = substr(last, 1, RSTART)
    list = subscripts(substr(last, RSTART + 2))
    if (list !~ /:|FULL/)
        return 0
    # Otherwise it needs whole dimensions, then at most one range without a stride, and then single indices.
    return array in strided || list !~ /^(: , )*[^:,]*(:[^:,]*)?( , [^:,]*)*$/
}

function note_names(rest,    name, selector) {
    while (match(rest, / [a-z0-9_$]* = /)) {
        name = substr(rest, RSTART + 1, RLENGTH - 4)
        rest = substr(rest, RSTART + RLENGTH)
        selector = match(rest, / [a-z0-9_$]+ = /) ? substr(rest, 1, RSTART - 1) : rest
        if (name == "")
            is_rank_doubtful = may_have_gaps(selector)
        else if (may_have_gaps(selector))
            strided["(" procedure ":" name] = doubtful["(" procedure ":" name] = nesting
    }
}

{ gsub(/block@[0-9]+:/, procedure ":") }
$1 == "procedure" && $2 == "name" { procedure = $4 }
$1 == "symtree:" { split($0, words, "'"); variable = "(" procedure ":" words[4]; symbol = words[4] }
$1 == "type" && $2 == "spec" { is_deferred = /CHARACTER.* DEFERRED\)/ }
$1 == "attributes:" {
    is_contiguous = /CONTIGUOUS/
    if ($2 == "(MODULE")
        modules[symbol]
    if (is_deferred && /DIMENSION/ && !/USE-ASSOC/)
        strings[variable] = procedure
    if (/ POINTER/ && !is_contiguous)
        strided[variable]
}
/^ *Array spec:.*AS_ASSUMED_(SHAPE|RANK)/ && !is_contiguous { strided[variable] }
/^ *\([a-z0-9_$]+ \(CHARACTER.* DEFERRED\).* DIMENSION/ { strings["% " substr($1, 2)] }
/^ *\([a-z][a-z0-9_$]* \(.* POINTER DIMENSION/ { strided["% " substr($1, 2)] }
$1 == "ASSOCIATE" { nesting++; note_names($0) }
$1 == "END" && $2 == "ASSOCIATE" {
    for (array in doubtful)
        if (doubtful[array] == nesting) {
            delete doubtful[array]
            delete strided[array]
        }
    nesting--
}

/CALL p?mpix?_/ {
    # The arrays of a module are passed rightly, and so is a section with no lower bounds.
    for (array in strings)
        if (!(strings[array] in modules) && is_passed(array, "^[^:].*:|:.* , [^:]"))
            refuse("a section of " substr(array, match(array, /[^: ]*$/)) ", an array of character(:)",
                   "Pass the first element of the section, or give the array a fixed length")
}

/CALL p?mpix?_/ && !/CALL [a-z0-9_]*_(f08)?ts / {
    remedy = "Use mpi, with this procedure in any list after only:, or pass the array itself"
    for (array in doubtful)
        if (is_passed(array, ":|FULL"))
            refuse("the associate name " substr(array, match(array, /[^:]*$/)) ", if it has gaps", remedy)
    if (is_rank_doubtful && match($0, /:__tmp_[A-Za-z0-9_]*_rank_[1-9][0-9]*/) && is_passed(substr($0, RSTART, RLENGTH), ":|FULL"))
        refuse("the associate name of a select rank, if it has gaps", remedy)
}

END { exit status }
