//! `shoal share`: the manual pages, the shells' completions and the page of settings, made from the command's own
//! definition and from the table of settings.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use clap_complete::Shell;
use clap_mangen::Man;
use clap_mangen::roff::{Roff, bold, roman};
use shoal::init::settings::{SETTINGS, Setting};

const ABOUT_SETTINGS: &str = "Settings are environment variables, and none is needed. A name that begins with SHOAL_ \
    and is no setting gets a warning, and a value that a setting does not take stops the job at start-up.";

/// Where each shell looks, below `share`.
const COMPLETIONS: [(Shell, &str); 3] = [
    (Shell::Bash, "bash-completion/completions/shoal"),
    (Shell::Zsh, "zsh/site-functions/_shoal"),
    (Shell::Fish, "fish/vendor_completions.d/shoal.fish"),
];

/// Fills the `share` directory of an installed tree.
pub fn write(everything: &clap::Command, share: &Path) -> Result<()> {
    let put = |name: &str, text: &[u8]| {
        let file = share.join(name);
        let written = file.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&file, text));
        written.with_context(|| format!("cannot write {}", file.display()))
    };
    let mut command = public_part(everything);
    for (shell, name) in COMPLETIONS {
        let mut script = Vec::new();
        clap_complete::generate(shell, &mut command, "shoal", &mut script);
        put(name, &script)?;
    }
    for page in [&command].into_iter().chain(command.get_subcommands()) {
        let manual =
            Man::new(page.clone().after_long_help(None)).source(concat!("Shoal ", env!("CARGO_PKG_VERSION")));
        let mut text = Vec::new();
        manual.render(&mut text)?;
        if let Some(notes) = page.get_after_long_help() {
            // They hold tables, whose lines must not be filled.
            let mut roff = Roff::new();
            roff.control("SH", ["NOTES"])
                .control("nf", [])
                .text([roman(notes.to_string())])
                .control("fi", []);
            roff.to_writer(&mut text)?;
        }
        if page.has_subcommands() {
            environment().to_writer(&mut text)?;
        }
        put(&format!("man/man1/{}", manual.get_filename()), &text)?;
    }
    put("doc/shoal/settings.md", settings_page().as_bytes())
}

/// Completions would offer hidden commands too.
fn public_part(everything: &clap::Command) -> clap::Command {
    let public = everything.get_subcommands().filter(|command| !command.is_hide_set()).cloned();
    let about = everything.get_about().cloned().unwrap_or_default();
    let command = clap::Command::new("shoal").version(env!("CARGO_PKG_VERSION")).about(about);
    command.subcommands(public).subcommand_required(true).disable_help_subcommand(true)
}

fn environment() -> Roff {
    let mut roff = Roff::new();
    roff.control("SH", ["ENVIRONMENT"]).text([roman(ABOUT_SETTINGS)]);
    for Setting { name, takes, default, about, .. } in SETTINGS {
        roff.control("TP", []).text([bold(*name)]);
        roff.text([roman(format!("{about} Takes {takes}. Default: {default}.").replace('`', ""))]);
    }
    roff
}

fn settings_page() -> String {
    let row = |Setting { name, takes, default, about, .. }: &Setting| {
        format!("| `{name}` | {about} | {takes} | {default} |\n")
    };
    format!(
        "# Settings\n\n<!-- `make pages` writes this page from crates/shoal/src/init/settings.rs. -->\n\n\
         {ABOUT_SETTINGS}\n`shoal doctor` checks them without running your program.\n\n\
         | Name | What it does | Takes | Default |\n|---|---|---|---|\n{}",
        SETTINGS.iter().map(row).collect::<String>()
    )
}
